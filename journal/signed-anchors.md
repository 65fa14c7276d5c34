# Signed anchors, and recovery from a deep fork

The work rule protects nothing where work is cheap. Signatures of the operator's own nodes do, but they
arrive through untrusted peers, out of step with the headers, and each signer is at another height.
[Signers choose, followers follow](signers-and-followers.md) has since replaced the fork choice of followers, the
relaying of unlisted keys, and the inference of lateness.

## What a quorum means for fork choice

| Option | Result |
| --- | --- |
| Signatures only cap the commit limit | Safe, but one liar with more work stalls the whole fleet. Rejected without building it |
| Install the signed block as a checkpoint through the reload path | Restarts header sync for each signature. Rejected without building it |
| **Pin the signed block in the header tree, and exclude chains without it** | Chosen. The pin follows its header between logs like any peer's |

The first version of the pin was safe and not live. The causes, in the order of discovery:

| Cause | Found by | Fix |
| --- | --- | --- |
| A lighter chain was never fetched, so the signed block was never located | The first process test | Fetch any chain that may have a missing signed block |
| The signed chain exceeded the spool quota, and was verified and discarded | 4% of `chaos --profile signers` | Keep missing signed blocks as samples of the discarded branch |
| The signature arrived after that | The same | Fetch the branch again, with a doubling delay |
| A stolen key restarted that download at each delay | `forks` seed 1819 | Record which signatures a branch was compared with |
| The pin moved between two discarded copies, and neither was stored: 23 MB of headers for a 1.1 MB chain | `forks` seeds 12192, 12816 | Prefer the copy that is being fetched again |
| A signature was dropped when its header record was corrupt | `outages` seed 1259 | Queue it again |
| After a restart, a heavier unsigned chain was a deep fork until a signature arrived | The audit | The released block stands for the signatures that released it |

## Which signatures to keep

Only the newest of each key is not enough: it can always be ahead of the headers, and it erases the
evidence of a conflict. A node keeps the highest for each position (main log, side branch, unknown
branch, above the tip), and the lowest outside the main log. A replay is recognized without verification.

A node without `signers` cannot tell which keys matter. If it relayed none, it would cut its peers off.
It relays 16, shared evenly between its peers, at most once a second.

## Cost of a flood

A limit for each peer multiplies by 150 connections, and drops the honest peer's newest signature as
readily as any other. Instead each peer has a queue of 32, and the node serves the queues in turn at 500
checks a second.

Fifty loopback connections each sent 500 frames a second for 10 s, which is 175,000 valid signatures a
second. One run each, development build, loaded machine:

| Frames | Cores | Peak RSS |
| --- | --- | --- |
| `Have` of the same length, as a control | 0.24 | 15.2 MB |
| Signatures of listed keys at rising heights | 0.23 | 15.8 MB |
| Signatures of fresh keys | 0.22 | 15.7 MB |

## When signatures are late

Signatures carry no time, so lateness is inferred. `tip - confirmation_depth` was wrong: depth counts work,
and on mainnet signers trail the tip by up to 415 blocks, not 288. The node's own work rule was wrong too:
one heavier unsigned fork made every node unready. A lighter verified chain now explains the gap, but only
while the signed block is recent, so a liar cannot hide lost signers for long. Still open: if that fork's
tip is old, the node reports `stale_tip` until the next signature (8 of 600 seeds).

## Deep forks and rewind

A deep fork is stored in the zero padding of the commit record, so the store format did not change. It
ends when the node's chain overtakes it, is vouched for above it, or is rewound to it. `rewind` writes one
commit record. It leaves the body index, so bodies of a chain that is selected again are reused.

## The mainnet anchor's age limit

The limit is 425 days: a year from a release whose last checkpoint is two months old. A longer limit is
less safe, because a forger at the checkpoint needs half of the work rate of that time. The greatest
growth of the difficulty, up to November 2026:

| Within | Since 2020 | Since 2025 |
| --- | --- | --- |
| 90 days | 1.45 | 1.22 |
| 365 days | 2.29 | 1.44 |
| 425 days | 2.40 | 1.44 |
| 730 days | 3.83 | 1.44 |

`replay_mainnet` ran every timestamp from block-arrival-times, with Electrum's targets, from height 100,000:

| `confirmation_depth` | Stalled tips, of 840,341 | Stalled starts from a year-old checkpoint, of 5,484 |
| --- | --- | --- |
| 100 | 197, in November 2017 and June 2021 | 2 |
| 288 | 0 | 0 |
