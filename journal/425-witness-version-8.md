# 425: a payment to a version 8 witness address stalled a Litecoin node

**Found by** the model tester of the Bitcoin family. With MWEB off, `litecoind` mined such a payment as a block's last transaction,
and the node stalled below it with `unsupported_feature`.

**Cause.** A peer strips the extension block, so an MWEB block shows only by its last transaction, which pays first to a version 8
witness program. The test looked at nothing else.

**Fix.** That transaction spends only outputs that need no signature, so the test now also requires that it has no input script
and no witness. A signed payment has one or the other.

**Not built.** The tester proposed to follow the version bits. On regtest, activation also depends on each node's `-vbparams`,
which the headers do not show.

**Limit.** An unsigned spend of anyone-can-spend outputs to such an address, as a block's last transaction, has the same form as
the MWEB one, and still stalls the node.

**Tests.** `signed_payment_to_a_version_8_witness_program_is_no_extension_block`. `daemon_stalls_below_the_first_mweb_block` covers
real MWEB blocks, and `unsigned_payment_to_a_version_8_witness_program_is_no_extension_block` is expected to fail.
