# 704: a signer committed a lighter fork after the loss of an overflow file

**Cause.** The record that stands for the lost ones was compared with the main tip, which a removed source may have supplied.
A listed source with a prefix of that log then won against the heavier, lost chain of another.

**Fix.** The comparison excludes the headers that no listed source has had.

**Test.** `lost_overflow_file_lets_no_foreign_headers_outweigh_the_chain_of_a_source`.
