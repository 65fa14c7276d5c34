# 3514: the documented resume discarded all of a client's blocks

- **Found by** the model tester of clients.
- **Symptom.** A client of the unconfirmed stream discarded 150 committed blocks that its pruned node could not send again.
- **Cause.** The stream answered 404 both above the tip and for a pruned body, and the docs said to discard a block on 404.
- **Fix.** That stream answers 410 for a committed height without a body, so clients that follow the old rule stop too. The docs say what to do then, and never to discard a committed block.
- **Test.** `pruning_does_not_wait_for_a_paused_client_whose_stream_then_fails`.
- **Cost.** A new status on that one path.
