# 459: replacing the sources and the keys together left signers in `deep_fork`

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** The sources had left the signed chain. One change replaced them and the keys, and the signers stayed stalled beside honest sources.

**Cause.** My fix of bug 242 made that fork an ordinary deep fork as soon as no signature excluded it.

**Fix.** It stays a fork of the sources, which a source with the committed block ends. The signer's record says which kind is stored.

**Limits.** A reload applies the keys before the sources. If a forked source is still connected in between, it proves an ordinary deep fork, which needs a checkpoint. Replace the sources first.

**Test.** `source_on_the_committed_chain_ends_the_fork_of_the_sources_after_a_key_replacement`.
`reload_of_the_keys_and_the_sources_ends_the_fork_of_the_sources` shows what remains, and is expected to fail.
