# One record type for every remembered chain

## Problem

A node remembered a heavier chain in five ways: a deep fork, chain records, a sidecar's rivals, a signer's source tips and a stored future rival.
They had three merge algorithms and three files, and each stored a fork height relative to the main log, which every truncation had to correct.
By a model-labelled count, 80 of the 415 numbered bugs were there, and 32 of those came from an earlier fix. Most were guesses at whether a checkpoint excludes a chain whose headers are lost.

## Decision

A record is an origin, a tip, a work, samples and a confirmed height. Forks are computed from the samples. A record ends on proof or by `chain-records remove`.

| Option | Result |
| --- | --- |
| Keep only the heaviest tip | Rejected in the design review: wrong commits in 2 to 12 of 104 seeds of `fork_model` |
| Evict the record with the fewest blocks apart from a heavier one | Built first, and wrong: 40 heavier forks of one invalid block evicted the honest chain, and a lighter one was committed. They had paid for the work, but invalid work must not end a record |
| One bound without a tip for all evicted records | Not built. It would have the most work and the lowest fork of them all, so almost no proof would end it |
| Merge the two records with the highest common block | Tried. 94 one-block forks of an invalid chain merged with the honest one, which lost its tip |
| Merge the two records with the fewest blocks above their common ones | Chosen. The result has no tip, but keeps their common samples, so a rejection or a checkpoint at one of those ends it. Otherwise `remove unknown` does |
| Commit up to the last shared sample of a missing chain | Not tried. It would shorten no stall above that sample, and it caused [381](bugs/381-future-headers-hide-a-record.md) |
| An optional source id as the origin | Too little: a store of unknown provenance and a fork of all sources end on other proofs, so there are four origins |
| postcard for the commit record | Not tried. It is positional, so each new field needs a version. CBOR with field names takes `#[serde(default)]`, and the fullest record still fits its page |

The lists stay in the commit record's page while they fit, so a signer's new tip no longer replaces a file. Its effect on speed was not measured.
A commit that was requested before a truncation can be written after it; `records_epoch` tells the store which records are newer.

## Size

Lines of `chainsync-core/src` without tests, each change by itself:

| Change | Lines |
| --- | --- |
| One record type | -437 |
| The `Finality` enum with a private `Trust`, and the confirmed height | +169 |

The review had estimated -700 for the first. A signer's provenance (foreign headers, the unknown source, the fork of the sources) is policy rather than memory, and stayed.
The enum costs accessors where there were public fields.

## Evidence

- `fork_model`, with unchanged checks: 5,000 seeds for each of its five node kinds after the first change, and 1,000 after the second. None failed.
- The simulator after the first change, on seeds 8420000 to 8420999 of `mixed`, `forks`, `outages`, `compound`, `quarter-rate`, `follower` and `signers`: no wrong commit.
  Four seeds fail on progress or at a start, and each fails in the same way before the change: `mixed` 8420264 and 8420504, `forks` 8420820 and `compound` 8420781.
- The stores in `fork_model/release_0_4_0` were written by running `fork_model/evidence.rs` in the tree of d979c56a, and copying the files of its in-memory disk.
  Their hashes come from the test chain, which uses the standard library's `DefaultHasher`; a toolchain that changes it needs new fixtures.
- The 0.4.0 binary refuses a converted store in `run`, `verify` and `rewind`, and leaves its commit record unchanged.

## Wrong guesses

- The fork from the main log is not always the height in dispute. A signer keeps the chain of an unknown source in its main log, while its best chain is a lighter spool.
- A sidecar's stall for a lost rival seemed redundant. Without it, `invalid_block` hid the missing chain, so that reason now yields to a record.
- Every record that outweighs the main log seemed to dispute it. After a rewind, a branch that had lost a reorg does too, and was reported as `deep_fork`. It now counts only if it outweighs each record that has the commits.
- A record whose tip is in the main log seemed unable to stall a node. On a signer it keeps the chain of a departed source ahead of the other sources' chain.

## Costs

- A deep fork of 0.3.0 has no hashes, so no checkpoint ends it any more.
- A lost overflow file leaves the most work, but no fork height.
- An overflow file that the node may not read stops the start with that error; an unreadable `chains.N` counted as lost.
