# 425: a payment to a version 8 witness address stalled a Litecoin node

**Open in part.**

**Found by** the model tester of the Bitcoin family. With MWEB off, `litecoind` mined such a payment as a block's last transaction,
and the node stalled below it with `unsupported_feature`.

**Cause.** A peer strips the extension block, so an MWEB block shows only by its last transaction, which pays first to a version 8
witness program. The test looked at nothing else.

**Fix.** That transaction spends only outputs that need no signature, so the test now also requires that it has no input script
and no witness. A signed payment has one or the other.

**Not built.** The tester proposed to follow the version bits. On regtest, activation also depends on each node's `-vbparams`,
which the headers do not show.

**Second fix.** The inputs must also be those that Litecoin requires: output 0 of the previous such transaction, if any, and then exactly the block's version 9 outputs.

**No fix exists in the bytes** for an unsigned payment of exactly that form. `stripped_mweb_blocks_are_recognized_but_also_valid_without_mweb` gives a real MWEB chain, as peers
send it, to a `litecoind` with MWEB off, which accepts every block. So the same bytes are incomplete on one network and complete on the other.

**Third fix.** The operator knows which network it is. The preset `litecoin-regtest-no-mweb` skips the check, and has the handshake and the data directory of `litecoin-regtest`.

**Cost.** The default preset still stalls until the operator changes it, because `litecoind` activates MWEB on regtest by default. With the new preset on such a network, the node commits stripped blocks.

**Tests.** `signed_payment_to_a_version_8_witness_program_is_no_extension_block`, `unsigned_payment_to_a_version_8_witness_program_is_no_extension_block` and
`unsigned_spend_of_output_0_to_a_version_8_witness_program_is_no_extension_block_without_mweb`. `preset_without_mweb_ends_the_stall_below_a_payment_of_the_same_form` runs real processes.
