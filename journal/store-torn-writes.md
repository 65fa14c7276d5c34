# Torn writes on a real store

The audit's power cuts never tore a page, so only the in-memory filesystem had covered that. A model tester built a block device in FUSE with a
volatile cache: a cut keeps each unsynced unit of 512 bytes, 4 KiB or 1 MiB with a probability of 0.1, 0.5 or 0.9. The store ran on ext4 on that
device, and synced 20 kB bodies at 6 MB/s. Each cut came at a random one of the next 25 flushes.

| Node | Cuts | Starts with a torn copy of the commit record | Last height |
| --- | --- | --- | --- |
| Archive | 123 | 10 | 15,399 |
| `retain_blocks = 200` | 157 | 5 | 19,121 |

No start reported a lower height than before its cut, no node found corruption, and `verify` found no damage after any cut. The device is
not part of the project's tests.
