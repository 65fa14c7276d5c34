# 271: a lost discovered peer was not dialed for minutes at a fresh tip

**Found by** the model tester of the clients, on real processes.

**Symptom.** A signer's honest discovered source was down for 1 s. The other kept the tip fresh with a half-rate fork, which the signer committed and signed.

**Cause.** The quick dials of [bug 435](435-discovered-peers-after-outage.md) applied only while the node needed blocks. Otherwise the backoff was 2 to 4 minutes.

**Fix.** They apply at a fresh tip too, on every node.

**Cost.** Up to 8 more dials for each lost peer.

**Limits.** A longer outage leaves the node with the peers that it has, as in [bug 218](218-eclipse-with-enough-work.md).

**Test.** `lost_discovered_source_is_dialed_again_at_a_fresh_tip`. The original case now commits the honest chain.
