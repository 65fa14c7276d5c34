# 2267: an inbound client confirmed blocks for a node that lists only mirrors

**Found by** a model tester on real processes.

**Symptom.** During a restore with an open listener, an empty client dialed in and echoed the node's blocks. The node was ready, and `--exit-at-tip` exited with 0 below the mirror's end.
A client with a heavier fork got that committed, in place of blocks that the mirror's exporter had committed.

**Cause.** Inbound peers confirm for a node without listed sources, and that count left out `mirrors`.

**Fix.** Mirrors are listed sources. A client that has only their headers does not keep the restore from ending.

**Test.** `inbound_client_of_a_restore_neither_confirms_blocks_nor_makes_it_ready`.
