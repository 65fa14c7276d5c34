# 524: the holds of two nodes added up

**Found by** the model tester of the whole cluster. The first fix for [248](248-held-blocks-are-relayed.md) caused it.

**Symptom.** An archive and the validator behind it each had a dripping liar. The validator's gap was 45.4 s.

**Cause.** The archive announced nothing for 24 s, and the validator's deadline counted from the claim that followed.

**Fix.** That of [257](257-holding-node-hides-its-chain.md): the validator gets the headers at once, so both holds run together. The gap in the original script is 28.2 s.

**What remains.** The holds still add up if the validator dials the archive on the Bitcoin protocol, which cannot offer a header without its body.

**Tests.** `holds_of_a_node_and_of_its_peer_do_not_add_up`. Its copy `..._on_the_bitcoin_protocol` was expected to fail.

## The Bitcoin protocol

Two nodes now [switch to the native protocol](../protocol-switch.md), which closed the rest. The test `..._on_the_bitcoin_protocol` passes.
