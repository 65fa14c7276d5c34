# Spools across a restart

## Problem

With `min_chain_work` alone, nine tenths of the headers are in a spool before the first enters the main log, and a start deleted every spool.
A kill after 20 million headers had 9 million fetched again: the copy to the main log was half done.

## Options

| Option | Verdict |
| --- | --- |
| Verify the old spools again at start | Not built. It needs no sync, but its time grows with the chain: 0.3 µs of CPU time for each header, and a read of 6 GB |
| Write the leading spool behind the end of `headers`, which also saves the copy | Not built. A liar that links one header first takes that place, so the other spools need a way too |
| Name the spools in the commit record | Not built. Their syncs would delay every commit, and the page is nearly full |
| A list of its own, written by the background thread | Chosen |

## Why a saved header can be trusted

It was verified by this node, like one in the main log, and has the same checksum. What remains are the inputs that can differ after a start, and a mix of two branches.

| Input | Check at start |
| --- | --- |
| Checkpoints, marks of invalid blocks | One read for each that is within the spool |
| The clock, and the role: a follower ignores the clock | The entry has the latest timestamp that was allowed. A lower one now deletes the spool |
| `chain-records remove` | The entry has `records_epoch` |
| The main log, which may have any part of the spool | The base is found by hash |

A mix needs a cut and new records at the same positions, so a spool leaves the list durably before that. Without this step, a power cut could leave the new
branch's records below the old branch's last one, and the copy would put them in the main log on the strength of that tip.

My first plan removed a spool as soon as it was copied. The last 0.5 s of a copy are up to two million headers that are not durable in the main log yet,
so the file now stays until they are.

Restoring alone caused a forged commit in `restarts_never_use_up_the_hold_of_peers_that_share_a_proof`. A challenger's skeleton was compared only with the main log and the
leading chain, so twelve honest peers sent their restored branch again. It did not grow, so they were charged for the hold, and lost it after three restarts.
The search now includes the restored chains.

Chains of up to 2,000 spooled headers are not saved. One request brings them back, and each new header at the tip passes through a spool.
Headers that were discarded for the quota of 6 GB are not saved either: a new checkpoint could not be compared with them.

## Result

8,000,000 headers with `min_chain_work` alone, killed at 4 s during the copy to the main log, one run each on four cores:

| Code | Headers before the kill | At the first status after it | Restart to first commit, s | Time to tip, s |
| --- | --- | --- | --- | --- |
| 0.4.0 | 8,000,000 | 573,440 | 6.2 | 28.1 |
| Saved spools | 8,000,000 | 8,000,000 | 0.5 | 20.0 |
