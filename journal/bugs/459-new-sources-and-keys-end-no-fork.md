# 459: replacing the sources and the keys together left signers in `deep_fork`

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** The sources had left the signed chain. One change replaced them and the keys, and the signers stayed stalled beside honest sources.

**Cause.** My fix of bug 242 made that fork an ordinary deep fork as soon as no signature excluded it.

**Fix.** It stays a fork of the sources, which a source with the committed block ends. The signer's record says which kind is stored.

**Second fix.** A reload applies the keys before the sources. A forked source that was still connected in between proved an ordinary deep fork, which only a checkpoint ends.
Fork choice now adds a deep fork at the same height to the fork of the sources, so neither the order nor the time between the changes matters.

**Considered and not built.** Applying the sources first. A reload whose anchor is refused must change nothing, and two separate reloads would still have stalled.

**Tests.** `source_on_the_committed_chain_ends_the_fork_of_the_sources_after_a_key_replacement`, and `reload_of_the_keys_and_the_sources_ends_the_fork_of_the_sources`, which was the expected failure.
On real processes, one reload left two of three signers stalled before, and two reloads all three. With the fix none stayed stalled.
