# 3901, K26: the documented test of a backup passed with every body zeroed

**Found by** the model tester of the operator's reports. Another member dialed the restoring node and supplied the blocks.

**Cause.** The only test was a restore, which keeps the node's listeners. No command read a mirror's old packs.

**Fix.** `verify --mirror` reads every byte of one mirror, and gives the export's verdict. An export also compares each listed file's length. The guide's commands set no variable in the shell. See [the export's verdict](../export-verdict.md).

**Cost.** Each export lists the packs and snapshots twice, and reads every catalog.

**Tests.** `documented_test_finds_zeroed_bodies_beside_the_running_node`, `every_damage_of_every_file_fails_the_check`.
