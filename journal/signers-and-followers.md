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

## The tail

100,000 further seeds of `signers` had 5 failures. To find rarer ones for less CPU time, I then tripled the share of small spool quotas
and raised the faults per seed from 1-30 to 10-60, in a build that is not committed. That found 1 in about 75,000 seeds of `signers`
and 4 in about 21,000 of `follower`, whose ordinary 26,250 had none. No seed forged a commit.

| Cause | Seeds | Fix |
| --- | --- | --- |
| A source confirmed a signer's stored headers. That counted as progress, and ended a stall although no height rose | 71029612, 71041932, 71043809 | Progress counts from the stored tip |
| A signer that had lost its source stopped stalling when its clock was corrected | 71072053 | Time in a stall does not restart the timeout |
| Discarded headers were sent again while the clock was behind, and discarded again. Peers extended that copy for good. Nodes without signers had this too | 71082946 | Remove it when the clock reaches it. This replaced the special case for a copy with the same tip |
| A stolen key made a liar's branch be fetched again. That removed its stored part, which the signed chain shared | Biased | Cut it back to that part |
| A corrupt record of a signed block stopped the checking of heartbeats | Biased, twice | Check them regardless |
| The claim of a peer ahead of the quorum tip is never resolved, so it seemed to owe headers, and got no request for a long run above the commit limit | Biased | A peer that is no source owes headers only while it has a request |
| Bodies of the quorum tip counted as commits, so slow liars kept a follower from searching for peers | Biased | They only prevent the stall |
| A stolen key named a new low block every second. Each was a reason to fetch the signed chain's discarded headers again, and the doubling delay let no download finish within 30 s | Biased, second round | Only once a branch reaches the height that a quorum has signed |
| On a crowded link the only relay was disconnected as a flooder. While its balance was negative, its ordinary statements were another flood every 22 s, until the backoff exceeded 30 s | Biased, third round | Income reduces the overdraft |

The second round had 76,000 seeds of `signers` with no failure, and 51,000 of `follower` with three: that one; one in which the simulator
stopped a follower's clock but not its signers'; and one that is left, below. The third had 37,000 and 31,500, with one.
At `4d5595b`, the ordinary profiles then passed 100,008 fresh seeds of `signers` from 81000000 and 30,006 of `follower` from 82000000.

For the unresolved claim I first blamed the staging quota, and then the fleet's ranking. It needs no fault: any follower with large blocks
whose peer is one block ahead had it.

A reload that changed `signers` made every follower unready for 0.2 s, in 6 of 6 key replacements on real processes. I had blamed the
follower, which did drop the spools with the signers' tips. The main cause was that each signer named genesis as its tip for one
heartbeat, until fork choice had confirmed its main log again. With both fixed, none of 6 did.

A rehearsal of the upgrade from configs of 0.2.0 stalled the followers once the third signer was upgraded: that release advised signers
without a listen address, which then met only through a relay that drops heartbeats. The upgrade steps now give them one.

An independent check on real processes found the two faults of the main log above, a follower that was
`synced` without the bodies of the quorum tip, and a deceived signer that forgot its conflict on a restart.

## Left as it is

- A withdrawn quorum tip lowers the offered tip, but stays in the main log until another replaces it.
- Among 600 liars, the bodies between a follower's commits and the quorum tip can arrive at one run in 6 s, as commits can. It then
  reports `syncing` for more than the 30 s after its last commit that `follower` allows. One of about 120,000 biased seeds did so.
- A signer requests no named blocks. It compares the other tips with its own chain only.
- A commit record with 16 signatures has room for the newest 41 invalid blocks.
