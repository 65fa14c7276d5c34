# 3902 to 3905: each change of the target deleted a snapshot's download

**Found by** the model tester of operators' situations.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3902 | At 60 kB/s the node alternated between two snapshots without end | A chunk outlasted a trial, so each had the rate 0. The 16-byte first chunk of each new attempt restarted the timeout | Unverified bytes count, in steps of 256 KiB and up to 16 MiB above the verified ones. Bytes that an earlier attempt had count for nothing |
| 3903 | Holders replaced each snapshot before it had arrived, and the node said `syncing` | Every attempt's bytes were progress | After two such losses, only bytes beyond the best of them are. The stall names the cause |
| 3904 | After a kill, the node started on a newer snapshot | The coordinator did not know what was stored | It starts with a stored candidate. The rule for a much newer one counts the time that the stored bytes would take |
| 3905 | A holder's restart of 8 s made the node import the older snapshot | The older one was merely the target when the holder returned | The first offer of an older snapshot causes a return to the interrupted one, up to three times |

In all four, the supervisor also deleted the chunks. It now keeps a store for each trusted snapshot until the import, and deletes the others earlier only on a full disk.

**Rejected.** Keeping only the largest other download needs each store's size at a start, for little space: a trial stores 20 s. A longer timeout for absent holders only moves the outage that shows 3905.
Counting a stall's lack of progress toward the replay would replace a second download of minutes by a replay of hours. A holder that keeps a file open for its clients lets any client pin its disk.

**Tests.** `chunk_that_outlasts_a_trial_is_progress`, `bytes_that_complete_no_chunk_delay_a_replay_only_once`, `downloads_that_outlast_their_snapshots_are_no_progress`, `stored_download_is_resumed_unless_it_is_complete_or_far_behind`,
`stored_snapshot_is_resumed_only_if_a_peer_has_its_next_block`, `outage_of_all_holders_neither_selects_an_older_snapshot_nor_restarts_the_download`.

**Cost.** Disk for the partial downloads of the other candidates. If the holders of a started download are gone for good, the fallback to an older snapshot takes up to 15 s longer.
