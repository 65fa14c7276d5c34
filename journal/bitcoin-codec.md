# Bitcoin: hashing cost, scrypt, and replies without request ids

All figures are medians of `cargo bench -p chainsync-bitcoin` on a shared 32-core AMD EPYC VM.

## Verifying a block

SHA-256 runs at 1.54 GB/s on one core, which bounds verification. Real blocks add padding, a second
hash and about one merkle node for each transaction, and a second tree once they have witnesses.

| Option | Block 481,815 | Block 481,829 | Outcome |
| --- | --- | --- | --- |
| Decode into owned transactions, then the `bitcoin` crate's checks | 244 MB/s | 153 MB/s | Kept as a benchmark |
| In place, `sha2`'s `Digest` | 727, 632, 686 MB/s | 557, 470, 526 MB/s | Chosen |
| In place, own padding around `compress256` | 716, 798, 811 MB/s | 570, 664, 617 MB/s | Not kept: about 15% does not justify a hand-written SHA-256 wrapper when blocks verify in parallel |

The last two rows alternated under load from other processes. `bitcoin_hashes` also uses the SHA
extensions, but hashed 1 MB at 1.14 GB/s. Interleaving several transactions in the SHA units needs
unsafe intrinsics and was not tried.

The `bitcoin` crate's `check_witness_commitment` returns false for the valid block 481,815, because
it does not know the activation height. The first version of the benchmark asserted it and failed.

## scrypt

One header takes 390 µs, so a reply of 2,000 takes 0.8 s. Wrong guess: a cache would be enough. It
removes the copies from 49 other peers, but replies come in series, so 6,000 headers would still cost
2.3 s in a sync that should take 6 s. `Chain::check_headers` now spreads a reply over all cores:
111 ms for one peer, and 82 ms for 50 peers at once (the difference is noise). A cache set stays
locked while scrypt runs, because otherwise threads with the same reply all miss together.

## Matching replies

A full node may ignore a request, and cannot be told to cancel one.

| Option | Outcome |
| --- | --- |
| Oldest matching request | An ignored request takes the reply to its retry, and so on forever |
| Forget a request on cancel | Its late reply looks unrequested |
| A `ping` after each request as an end marker | Relies on the server's ordering; this project's own server answers pings at once |
| Newest matching request, in a bounded queue | Chosen. At worst a late reply answers the retry, and the second copy is drained |
