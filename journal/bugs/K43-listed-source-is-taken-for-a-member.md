# K43: a listed source that is taken for a member may never be dialed

**Found by** a run of `cold_300.toml` on processes ([record](../fleet-overload.md#what-remains)).

**Symptom.** A run of over 30 s breaks the testbed's rule that a node with a free slot dials each honest peer within 30 s.

**Cause.** With signers, an untried listed address [counts as a member](../overlay.md), and a node that gets its blocks needs no further one.

**Unchanged,** both the rule and the node. It breaks no promise: a starved node dials its whole list, which `member_dials_twelve_of_1000_and_all_of_them_while_it_is_starved` checks.
