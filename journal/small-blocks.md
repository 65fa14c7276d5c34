# Small blocks

**Problem.** The main job filled its link only with large bodies. Native blocks of 200 B came at 0.5 million a second, and Bitcoin blocks of 2 kB at 21,000.
In both profiles the coordinator's thread was busy all the time.

**Roofline.** On one EPYC core, a native block costs about 0.3 µs (200 B) or 2.1 µs (2 kB) to hash, 0.3 µs to read and check its header, and 0.35 µs in the built-in executor,
which is serial. All but the last run on any core, so the limit is the link, or near 2.8 million blocks a second. A Bitcoin peer cannot cancel, and is
asked for a bounded number of blocks. That bound over its round trip is its rate: 944 blocks at 85 ms were 11,000 a second.

## Headers for the window

The coordinator read each header to group it into a run, read it again for the request, and inserted its index entry into a tree.

| Option | Result |
| --- | --- |
| A column of lengths in the store | Not built: a new file to repair and migrate, and Bitcoin requests need every hash anyway |
| Verifiers read the headers of each reply | Not built: a second read, and a corrupt header would surface on a thread that cannot start its repair |
| Pool threads read pages of 1,024 headers ahead, and requests copy from them | Chosen. After any error the coordinator reads the page itself, and so takes its usual path to a repair |

The simulator never asks for such reads, so it stays deterministic. Writers now build a run's index entries, and the index keeps one entry for each run until the commit.
The window counted its limit of 524,288 blocks from the lowest missing one, so a block that was half a second late stopped all requests. It now counts only missing blocks.
The cache's limit of 262,144 blocks covered memory that no reservation did; that memory is now reserved.

Two million blocks of 200 B on five shared cores, one run each, with development builds: the coordinator's CPU time fell from 3.3 to 2.3 s, and the rate rose from 523,000 to 697,000 a second.
With 2 kB those cores were the limit, and only the coordinator's time changed, from 4.3 to 3.2 s. The three changes were not timed apart. Afterward, bodies took a sixth of the coordinator's
time, and copying and linking headers most of the rest.

## Runs from Bitcoin peers

A third of the coordinator's time went to scans of each link's queue of up to 944 requests. The rest was spread over every stage, at 70 µs of CPU time for a block in all.

| Option | Result |
| --- | --- |
| Keep one request for each block, and make each stage cheaper | Not built: 150,000 a second leave the coordinator 7 µs for a block, where it took 35, and the padding would remain |
| A reply in several parts, each of which splits its slot | Not built: it discards nothing, but copies from two peers would end at different blocks |
| The connection gathers a run into one payload, which may end early | Chosen: 13 µs for a block. The coordinator sees the short reply that native peers send already |

A run fails as a whole if one block is withheld, so its length is an eighth of the peer's unbroken deliveries. A peer that withholds one block in fifty then gets runs of about four.
The ramp costs 13 MB of padding at a start: the segments of an archive of 200 B blocks took 1.33 times its bodies with 200,000 blocks, and 1.07 with two million. They took 20.5 times before.
After a step in the lengths, queued runs are split again from the lowest up; `tiny_then_full_bitcoin.toml` reached 0.95 in one run.

## Shared reads

Twelve nodes synced 1,100 blocks of 1 MB from one archive, on five shared cores. It read 12.2 GB before, and 3.6 GB with shared reads, one run each. That misses one read for each run: the clients
lacked CPU time and drifted further apart than the 500 MB that are kept. With 128 MB kept, three quarters of the reads remained. My guess that requests for pieces bypassed it was wrong: there were none.

## Large bodies and 25 Gbit/s

On an idle machine, `large_bodies.toml` and `empty_then_large.toml` met their goals with no change for them, although the executor read back two thirds and more of the bodies. The low figures came from shared disks and cores.

One run of 110,000 blocks at 25 Gbit/s reached only 0.80. It ran at the link's rate until the commit limit stayed at a liar's fork point, and for 10 s after that hold it ran at 0.6 to 0.8 of it, with a full budget
and the disk as its bottleneck. The likely cause is that the staged bodies are read back from a disk that has little rate to spare. This is **open**.

## The main job

With 8,000 blocks at 4 Gbit/s on five shared cores, four alternating pairs took 16.1, 16.3, 16.4 and 16.0 s with release 0.4.0, and 16.1, 16.4, 16.2 and 16.0 s with all these changes.
The eight network threads and the four segments on tmpfs were not timed on a machine with enough cores. Before them, three of the four network threads were saturated at 5.6 GB/s.
