# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../README.md#documentation) describes today's. [`bugs/`](bugs) has one file for each bug.

## What may be committed

- [The work rule and one hold](work-rule.md)
- [Holds on commits](holds.md)
- [A hold without a pace, and headers ahead of the clock](hold-without-pace.md)
- [A majority releases a block early](majority.md)
- [A peer confirms only its own commit limit](peer-commit-limits.md)
- [One record type for every remembered chain](chain-records.md)
- [Signers choose, followers follow](signers-and-followers.md)
- [Signed anchors, and recovery from a deep fork](signed-anchors.md)
- [Readiness as a lease](readiness-lease.md)
- [Testing a commit rule that reads the clock](forgers.md)
- [Which tests fail on release 0.2.0](forgery-regressions.md)

## Headers

- [Header sync: shared skeleton segments and an anchored-only main log](header-sync.md)
- [Headers without skeletons](serial-headers.md)
- [Sharing headers among members](header-relay.md)
- [Header logs through the page cache](store-headers.md)
- [The index of hashes](hash-index.md)
- [Spools across a restart](saved-spools.md)
- [A start that reads no more for a longer chain](ancestor-index.md)

## Scheduling bodies

- [Staging on disk against a reorder buffer in memory](staging.md)
- [Scheduling of body requests](scheduler.md)
- [Assigning bodies: least laxity, measured credit, few flows](assignment.md)
- [One congestion controller](congestion.md)
- [A duplicate must pay for itself](duplicates.md)
- [A late head run on a slow link](late-head.md)
- [Large bodies in pieces](body-pieces.md)
- [Scheduling without body lengths, cancel or work claims](bitcoin-reservations.md)
- [Charging every byte to someone](waste.md)
- [Fetching pruned bodies again](backfill.md)
- [Small blocks](small-blocks.md)

## Connections

- [One connection for the daemon and the simulator](connection.md)
- [Trying spare addresses](peer-rotation.md)
- [Frame checksums](frame-checksums.md)
- [The switch to the native protocol](protocol-switch.md)
- [The native protocol on any chain](native-on-any-chain.md)
- [Subflows: more than one TCP window for each peer](subflows.md)
- [What real TCP showed](real-tcp.md)
- [Compression between nodes](compression.md)
- [Upload pacing](upload-pacing.md)
- [What serving costs](serving-cost.md)
- [Peers that do not read their replies](serving-quota.md)

## CPU, memory and disk

- [Threads and wakeups on the data path](threading.md)
- [CPU time per GB on the data path](cpu-cost.md)
- [Hashing real transactions](hash-lanes.md)
- [Few glibc arenas for all threads](allocator.md)
- [Buffer pool: one arena of huge pages](buffer-pool.md)
- [The executor's cache](cache.md)
- [How bodies reach the disk](store-writes.md)
- [Recovery without a scan](store-recovery.md)
- [Torn writes on a real store](store-torn-writes.md)
- [Pruning a store whose bodies arrive out of order](pruning.md)
- [What the memory and disk bounds did not count](memory-and-disk-bounds.md)
- [What proves each deletion](deletions.md)
- [Space for the files that cannot wait](disk-reserve.md)
- [The syncs of a commit](commit-syncs.md)
- [Segment directories](segment-directories.md)

## Fleets

- [The fleet key](fleet-key.md)
- [Fleet membership: a ranking and one failure detector](fleet-membership.md)
- [Fleet distribution: elected importers, and a mesh inside each site](fleet-distribution.md)
- [Fleet at scale: what limited 300 machines](fleet-scale.md)
- [Copies into a site: probes, fallbacks and the last blocks](fleet-copies.md)
- [Relay policy: rare blocks from few relays, unrelayed blocks from sources](relay-policy.md)
- [The overlay of members](overlay.md)
- [Sources that a whole fleet asks at once](fleet-overload.md)
- [New blocks: a tree that forms for each piece](tip-relay.md)
- [Where a new block's time goes on 300 members](tip-trace.md)

## Execution

- [The parallel stage and unconfirmed blocks](parallel-stage.md)
- [The ledger](ledger.md)
- [Signed payments: a batch equation of our own, and a shorter ordered stage](signature-batches.md)
- [The release lead](release-lead.md)
- [The executor socket](executor-socket.md)
- [Snapshots](snapshots.md)
- [Transfer of a snapshot](snapshot-transfer.md)

## Chains and full nodes

- [Native chain: cheap proof of work in which height and work still differ](native-chain.md)
- [Bitcoin: hashing cost, scrypt, and replies without request ids](bitcoin-codec.md)
- [Comparing the Bitcoin rules and RPC calls with Bitcoin Core](bitcoin-core-review.md)
- [Sidecar: the full node as the executor](sidecar.md)
- [Transactions: from the full node to the network](transactions.md)
- [The payment log](payment-log.md)
- [The order of conflicting payments](payment-order.md)
- [The second copy of each payment](payment-copies.md)

## Operating a node

- [What makes a node synced, and what it blames](reported-state.md)
- [Defaults and views that misled an operator](operator-defaults.md)
- [`verify`, `anchor export`, `/blocks` and input files](operator-tools.md)
- [API connections](api-connections.md)
- [The block stream](block-stream.md)
- [The manual's layout, and where figures stand](manual.md)
- [Rewinding a fleet without new keys](fleet-rewind.md)
- [The mirror format, and export](mirror-export.md)
- [What `OK` means for a backup](export-verdict.md)
- [Mirrors as peers](mirrors.md)

## Testing and measuring

- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [What the fixes after 0.5.0 cost](cost-of-fixes.md)
- [Figures of earlier releases](earlier-figures.md)
- [The simulator, and what it found](simulator.md)
- [Measuring a node from outside](testbed-runner.md)
- [Measuring a fleet on separate machines](fleet-harness.md)
- [Shaping links in user space](shaping.md)
- [Audit runs](audit-runs.md)
- [The independent check of the work rule, signers, fleets and the sidecar](independent-check.md)
- [Review against a peer that knows the source](review.md)
- [Public failures of other nodes, and the test for each](public-failures.md)
- [Checks of release 0.5.0: old stores, upgrades, fuzzing and changed tests](release-checks.md)
