# The first blocks after a bootstrap took seconds

**Found by** the simulator's `tip_300.toml`, and listed as a known issue. A trace of each request showed the cause.

**Symptom.** For about 7 s after a bootstrap, some pieces were imported twice and others by nobody. A block took up to 4 s.

**Cause.** A member elects itself when it catches up, and withdraws once it hears of lower ids. Lists are cut at 16 entries, so a withdrawal often did not spread, and
the statement stayed until it expired. Pieces are divided modulo the number of importers, so one further importer in a member's view moved every piece.
The ownerless ones then waited for a takeover each, since every import restarts that wait.

**Fix.** Only the eight lowest ids count. A list keeps the withdrawals of low ids. All pieces of a block have one order of takeover.

**Tests.** `first_blocks_after_a_bootstrap_have_an_importer_for_each_piece`, whose scenario takes 4.0 s without the fix and 0.7 s with it, and `long_list_keeps_the_withdrawal_of_an_importer`.

**Cost.** A list can have more than 16 entries.
