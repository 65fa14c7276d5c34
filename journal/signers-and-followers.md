# Signers choose, followers follow

In release 0.2.0 every node chose a chain by work, and signers listened to every peer. One liar that reached
any member passed its heavier fork on to all three signers, and the fleet committed it. Followers also needed
a special case for each way in which an unsigned fork could disturb their state.

## Roles

| Option | Result |
| --- | --- |
| Tell operators to give signers only trusted peers | The advice of 0.2.0. A member is such a peer, and relays any heavier chain |
| Followers pass on only signed headers | Stops that path, but not a liar that dials in, or two signers that are deceived at different times. Not built |
| **Signers take headers only from sources and sign in agreement; followers choose nothing** | Chosen. The tree has one `Role`, which decides the candidates of fork choice |

A signature has no time, so a follower could only infer that it was behind. Heartbeats replace that inference:
"synced" is now the word of a quorum, and expires after a minute.

## Finding the quorum tip

Signers' tips differ by a few blocks, and at times by a branch. A follower needs the headers of each to see what they share.

| Option | Result |
| --- | --- |
| The same hash in a quorum of heartbeats | On a fast chain the tips are seldom equal. Not built |
| Put one signer's tip in the main log, and serve that | One stolen key would decide what the fleet stages. Not built |
| **The main log ends at the shared block; tips above it are requested backward by hash** | Chosen. No peer can make a follower link any other header |

Without heartbeats, as behind signers of 0.2.0, the main log still extends to single signatures, so that the next
follower can see what they share. I took that for harmless, because nothing above the offered tip is shown. It was wrong twice:
`/unconfirmed` named the end of the main log, and a follower that became a signer committed it. A signer's sources now confirm its
stored headers first, which also covers a main log that an older release wrote.

## Relaying by nodes without `signers`

Such a node cannot tell the operator's keys from a liar's, and fresh keys cost nothing. Any share of its slots can
be filled by enough connections, so the feature is removed, with an upgrade step.

## What the simulator found

`chaos --profile signers` runs three real signers. No seed forged a commit; these broke another rule.

| Cause | Seeds | Fix |
| --- | --- | --- |
| Headers that nobody names counted as progress, and hid a stall | 11 of the first 200 | With signers, only commits count once a chain is anchored |
| A located older tip was judged by the `is_synced` of a newer heartbeat | Among 5 of 1,500 | Keep the flag with the tip |
| A discarded copy of the main log seemed to fork below the signed block; a signer without a source reported `synced` | 1667, 1903, 2124, 3577 | Remove such copies, prefer stored headers, and require a source |
| The second copy of a discarded signed branch was discarded too, and its peers had nothing left to send | 7148, 8692, 10778, 12424 | Remove a copy that has the awaited block |
| A signer's source lost its slot. The others' signatures kept it committing, so it never searched | 8661 | Search while a signer is behind the quorum's tips |
| The repair of the genesis record counted as progress | 10559 | It does not |
| Under a clock 70 s slow, replayed heartbeats of two signers that were deceived 70 s apart were both fresh. The follower offered their tip, and committed nothing | 55643 | A quorum's tips must be named within a minute of each other |

`follower` has scripted signers, and up to 1,000 peers. It failed in 29 of 16,000 seeds:

| Cause | Fix |
| --- | --- |
| 600 peers replayed signatures. The honest peer's turn came once a second, and its newest statement was always a heartbeat | Serve each key's heartbeats, each key's highest signatures, and all other statements in turn |
| Requests for named blocks, of 512 headers each, filled a slow honest peer's link | Size them by its rate, and send none while it owes headers |
| A corrupt header record stopped the evaluation that withdraws an expired quorum tip | Withdraw it first |

A follower fetched only claims that reach a missing tip. A relay claims just the block that the tips share, so the tips that it
served on request did not link. I first saw this in a core test and changed the test; a process test then failed under load.

An independent check on real processes found the two faults of the main log above, a follower that was
`synced` without the bodies of the quorum tip, and a deceived signer that forgot its conflict on a restart.

## Left as it is

- A withdrawn quorum tip lowers the offered tip, but stays in the main log until another replaces it.
- A reload that changes `signers` withdraws the quorum tip for up to half a second.
- A signer requests no named blocks. It compares the other tips with its own chain only.
- A commit record with 16 signatures has room for the newest 41 invalid blocks.
