# K6, K7, K12, K13, K18, K23, K27, K32, K34, K36, K37, K38, K42, K44: limits of the design

**Found by** the model that reviewed the records of release 0.5.0, in the manual and the journal. Each is unchanged, and none has an expected failure.

| Bug | Limit | Stated in |
| --- | --- | --- |
| K6 | Where work is free, only checkpoints and signers prevent forgery | [Guarantees](../../docs/guarantees.md#the-work-rule) |
| K7 | A follower commits whatever a quorum of stolen or deceived signers signs | [README](../../README.md#limits-of-the-promises) |
| K12 | The commits of a `synced` node can trail its commit limit by 5 s | [Monitoring](../../docs/guide/monitoring.md) |
| K13 | A node is ready until a read or the scan finds a corrupt body | [Recovery](../../docs/guide/recovery.md) |
| K18 | A deep reorg, a stopped chain or an old anchor stalls the node until the operator acts | [Recovery](../../docs/guide/recovery.md#stalls) |
| K23 | Several speed goals are missed | [Known issues](../../docs/known-issues.md#slower-than-the-link-allows), [performance](../../docs/performance.md) |
| K27 | A store without any copy of its commit record does not open. Without the overflow file, commits wait for the recorded work | [Store](../../docs/contributing/store.md) |
| K32 | An engine that executes a frame after the node has closed its socket may need a rollback | [Executor protocol](../../docs/reference/executor-protocol.md) |
| K34 | A client of chainsync nodes cannot tell held blocks from a larger depth, and is `synced` with up to 100 of them | [Guarantees](../../docs/guarantees.md) |
| K36 | `fleet rewind` also revokes the signatures of snapshots below the fork | [Recovery](../../docs/guide/recovery.md#after-a-deep-reorg) |
| K37 | A follower behind only nodes of 0.4.0 is never ready. A line of 30 relays took 32.7 s to its first lease | [Changelog](../../CHANGELOG.md); the figure only in [the journal](../readiness-lease.md) |
| K38 | A lost or corrupt `segment_directories` file stops the start | [Install](../../docs/guide/install.md) |
| K42 | `state_digest` proves nothing against someone who constructs a collision | [Ledger](../../docs/reference/ledger.md) |
| K44 | During a start from a snapshot, promise 4 counts bytes, and the 2 minutes before a replay exceed it | [Snapshots](../../docs/reference/snapshots.md) |
