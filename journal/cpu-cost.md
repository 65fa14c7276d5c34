# CPU time per GB on the data path

Target: 0.5 CPU s per GB in `performance/unshaped.toml`. The node used 0.86. These changes brought it to 0.58 on an
idle VM of the same type, before the wide BLAKE3 was removed. "What is left" has the remaining costs.

| Idle 32-core VM, 100,000 blocks, seed 101, alternating | CPU s per GB | GB/s |
| --- | --- | --- |
| `1c1dc1b` | 0.91, 0.85, 0.86 | 3.31, 3.41, 3.16 |
| `6f2391a` | 0.54, 0.62, 0.58 | 4.34, 3.71, 3.77 |

All other figures are from 12 cores of a loaded VM (Zen 5) and 30,000 blocks. They are CPU s per GB
from 35% to 97% of a run, with context switches per GB in parentheses. One binary varies by 20% with
the load, so single runs show only large effects.

## The cause

A microbenchmark hashed at 0.15 from the CPU cache and 0.19 from memory, and executed at 0.05. The
node paid 0.26 to 0.31 and 0.09 to 0.11. Run beside the node, the microbenchmark stayed about twice
as fast as the node's same code. So bytes that another core wrote are much dearer to read than merely
uncached ones; the host's topology is hidden, and I could not confirm why. Each body was read that
way twice, and caused five wakeups of about 30 µs.

## Each change

| Change | Threads | Before | After | Kept |
| --- | --- | --- | --- | --- |
| One `pwritev` for up to 8 MiB of queued runs | Writers | 0.129 (1,476) | 0.048 (367) | Yes |
| At most one worker wakeup per 2 ms | Verifiers | 1,175 switches | 498 switches | Yes |
| The same | Network, which wakes them | 0.39 | 0.31 | |
| BLAKE3 on 32 lanes with prefetch | Microbenchmark, from memory | 0.19 | 0.13 | No: see below |
| The same | Verifiers | 0.26 | 0.24 | |
| AVX-512 body digest | Microbenchmark, cached | 0.029 | 0.010 | Yes |
| The same | Executor | 0.10 | 0.11 | |
| Digest right after verification (`BodyDecoder`) | Verifiers and executor | 0.35 | 0.25 | Yes |
| Verify on the network thread | Process | 0.47 | 0.40, 0.43, 0.50 | Yes |
| One runtime per network thread | Process | 0.54, 0.49, 0.52 | 0.48, 0.44, 0.47 | Yes |
| No inline quota while the disk is the limit | Process | 0.46, 0.43, 0.44 | 0.44, 0.40, 0.73 (the read-back fault below; 0.39 and 0.45 when repeated) | Yes |
| Low-water mark of 2 MB instead of 512 KiB | Process | 0.49, 0.49 | 0.48, 0.50 | No |
| Sleep 0.5 ms before a network thread parks | Process | 0.48, 0.50 | 0.48, 0.48 | No |
| Coordinator batches of 4 ms | Coordinator | 0.030 | 0.030 | No |
| Write queue of 30 ms instead of 100 | Process | 0.44, 0.40 | 0.41, 0.36, 0.42 | No: within the noise |
| 24 MiB in flight during a commit | GB/s | 3.24, 3.34 | 3.35, 3.45 | No: within the noise |

The wide BLAKE3 is latency-bound code made throughput-bound. In the machine's slow phases, probably a
busy SMT sibling, both it and the library cost about 0.21. Unrolling its rounds was slower (0.16),
and a version whose helpers were not all inlined cost 0.53. Once bodies were hashed in the CPU cache it
gained nothing: in alternating runs of 60,000 blocks on an idle machine, the process used 0.61, 0.60
and 0.55 with it, and 0.57, 0.50 and 0.52 with the `blake3` crate. It is in commit `b097842`.

Inline verification needs `Chain::is_body_verification_cheap`, so Bitcoin's SHA-256d stays on the
verifiers. It is limited to 8 MiB per payload and to a third of the thread's time, because one or
two connections carry nearly all of an unshaped sync.

A decoded body is not read again by the built-in executor, so its digest no longer shows a buffer
that changes in the cache. Builds with debug assertions, which the tests use, decode it again.

## Wrong guesses

- **Prefetch and SIMD would make the later passes cheap.** Both worked in the microbenchmark and did
  almost nothing in the node. Only running on the receiving core did.
- **Inline verification gains 5%** (`threading.md`). That was measured under a load of 100 to 600.
- **Long writes are slower on this disk** (`store-writes.md`). From huge pages they are faster, and
  the node then exceeded the measured disk bound by 11 to 17%. The measurement now adds long writes.
  It gives 4.8 to 4.9 GB/s, against 3.2 to 4.0 before. With one cached source buffer it gave 4.5 to
  6.3, which distinct data cannot reach, so the long passes cycle through 240 MiB.
- **Batched writes cost nothing.** After a 2 s pause of the executor, its 1 MB reads lost the disk
  to 8 MiB writes, and it never caught up: 68% of the bytes were read back, at 1.8 GB/s, against 18%
  and 2.7 GB/s before. Runs are now written singly while reads are queued: 10% and 3.0 GB/s.

## Other workloads

| Workload, one run per figure | Before | After |
| --- | --- | --- |
| One unshaped peer, GB/s | 2.48, 2.26 | 2.54, 2.48 |
| `two_cores`, efficiency and CPU s per GB | 0.962, 0.76 | 0.989, 0.61 |
| `empty_blocks`, blocks/s | 203,000, 171,000 | 238,000, 198,000 |
| Bitcoin protocol, 3 GB unshaped, GB/s | 1.79, 1.71 | 1.93, 2.18 |
| `link_1gbit`, 5,200 blocks on tmpfs, efficiency and peak RSS | 0.979, 1,100 MB | 0.986, 469 MB |

The RSS was the cache, full of runs that slow peers deliver long before they are due. It now holds at
most two seconds of arrivals, or 128 MiB.

## What is left

A steady state of 0.39 to 0.50 is: network threads 0.31 to 0.39, writers 0.03, coordinator 0.03, and
0.02 for the rest. In the network threads, the hash is about 0.17, the socket copy 0.08, TCP 0.05 and
the digest 0.025. Start-up adds up to 7 CPU s, nearly all first touches of 1.0 to 1.9 GB of the buffer
pool, which this VM serves at up to 5 s per GB. That is up to 0.07 per GB at 100 GB and nothing at 2 TB.
A smaller pool needs a shorter out-of-order window, which is the scheduler's choice. The idle VM was
not profiled.
