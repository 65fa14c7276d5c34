# 207: a signer followed a source that a reload had removed

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A source offered a heavier chain and withheld its bodies. After the operator had removed it and reloaded, the signer stayed
in `body_unavailable`, and committed and signed that chain once any peer supplied the bodies.

**Cause.** A signer pins its best header, so that the chain stays a candidate while its source reconnects. Nothing dropped that pin
when the source left the config.

**Fix.** A reload that removes a source drops those pins, and a remaining source must confirm the main log, as after a start. If the main
log only extends the best chain of the remaining sources, no reorg would ever remove the extension, so it is cut.

**Considered and not built.** Always cutting the main log. Replacing a source by one that is not connected yet would then discard every
uncommitted header.

**Cost.** A signer whose last connected source is replaced names only its committed block until the new one answers. A deep fork that
the removed source had proven stays, as it does across a restart: the record does not say who sent it.

**Test.** `chain_of_a_removed_source_stops_counting` in the core's adversary tests, for a fork and for an extension.
