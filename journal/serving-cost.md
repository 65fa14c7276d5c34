# What serving costs

Target: an archive on two cores fills 25 Gbit/s (3.1 GB/s) or its disk, and never serves corrupt bytes.
**The rate is missed**: the best runs reach 2.8 GB/s. All figures are from `tools/serving_benchmark.py` over
loopback, where the sender also pays for the receivers' TCP processing.

At the start, 59% of the archive's time was in its one network thread and 26% in BLAKE3. Steps on a loaded VM,
with 2,500 blocks and five clients; each row includes those above it:

| Change | GB/s | CPU s per GB |
| --- | --- | --- |
| None | 1.82, 2.03, 1.69 | 0.84, 0.76, 0.89 |
| Checksums instead of BLAKE3, and a second network thread | 1.28, 2.16 | 0.85, 0.76 |
| 2 MiB instead of 128 KiB of unsent bytes in the kernel | 2.65 | 0.50 |

I expected the hash to be the main gain. Its share of the samples fell from 26% to 10%, but the totals did not
leave the noise. The short socket queue cost more. A long one delays control messages, so a connection gets
what it sends in 10 ms, between those two lengths.

The checksums are a separate file that is never synced. A wider index entry would have changed the store
format. A mismatch falls back to the check against the header, so the file can be lost, torn or stale. The
executor, the background scan and `verify` never use it. Bitcoin's check is several times slower than BLAKE3,
but I did not measure it there. `sendfile` would send unchecked bytes, and `vmsplice` could send a reused buffer.

Final figures, with six clients:

| Machine | Archive | GB/s | CPU s per GB |
| --- | --- | --- | --- |
| Loaded, 3,000 blocks, alternating | `168a85a` | 2.28, 1.88, 1.80 | 0.66, 0.76, 0.68 |
| | `e108bb6` | 2.82, 1.93, 2.45 | 0.51, 0.52, 0.55 |
| Idle, 8,000 blocks | The same serving code | 2.78 | 0.53 |

On the idle machine the archive used 1.5 of its 2 cores. I did not find out whether the disk, its four
reader threads or the clients were the limit.
