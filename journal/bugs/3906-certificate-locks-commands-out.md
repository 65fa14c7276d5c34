# 3906, R22: a reload applied a certificate that every remote command refused

**Found by** the model tester of the operator's situations, and the model review.

**Symptom.** After a renewal with the default of OpenSSL, `CA:TRUE`, every command failed with `CaUsedAsEndEntity`, also the reload that would undo it. A `--ca-file` with a node certificate that a CA had issued gave `UnknownIssuer`.

**Cause.** The node checked only that the key fits. The commands treated each item of `--ca-file` only as an issuer.

**Fix.** A certificate that is itself in `--ca-file` needs no issuer and may be that of a CA. Its dates and names are still checked (`api/certificate.rs`). The config is refused if the same function would refuse a new certificate for every name. The one that the node has served last is exempt, so that its expiry prevents no restart. Names that differ from those in the nodes file cannot be detected on the node. 5701 and 5705 are regressions of this fix.

**Tests.** `reload_applies_only_a_certificate_that_commands_accept`.
