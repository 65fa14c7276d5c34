# Rewinding a fleet without new keys

## Problem

After a 130-block reorg, the remedy for 300 nodes was about 1,500 manual steps: stop, rewind, edit, start and check each, with three new signing keys.
The keys had to change because a commit signature never expires. A rewound follower that is sent the old chain with its signatures commits it again.

## Options

| Option | Result |
| --- | --- |
| New keys, sent by the command | Rejected: secrets would cross the API, and a node that was down trusts none of the new keys |
| An epoch in every signed statement | Rejected on paper. An invalid signature bans its sender, so nodes on both sides of an order ban each other; avoiding that needs a new wire format. A wiped node also needs the epoch to accept anything |
| A checkpoint of the right chain alone | Safe, but not live. Old signatures above it name blocks that no allowed chain has: signers wait for them, and at an equal height they are a lasting `signer_conflict`. `checkpoint_alone_leaves_a_conflict` shows that |
| A checkpoint above every old signature | Needs no new field, but the operator must vouch for 130 blocks instead of one, and that block may not exist yet |
| A checkpoint, and a height up to which signatures are void | Chosen. No format changes, and both values only grow, so the order can be repeated in any interleaving |

## Why it is safe

Safety rests on the checkpoint alone: no node commits a chain that contradicts one, whatever is signed. `revoked_height` only takes evidence away, so a wrong value costs progress and nothing else.
Too low, and a replay stalls nodes with `signer_conflict`. Too high, and followers wait until the signers pass it.

Any n - q + 1 signers include one of every quorum, so their highest own signature bounds what a quorum has signed, also with a signer that is down. Their highest commit was the first choice, and is far too high for a deceived signer ([5202](bugs/5202-deceived-signer-revokes-right-signatures.md)).
The command asks for a dry run, takes the highest such signature or commit of a follower that any node would undo, and refuses to go on with fewer signers. Signers go first. Each raises the height to its own signature after it has stopped, and the command repeats until no node reports a higher one.

A node cuts its store only if it lacks the checkpoint's block, and has commits above the fork or not yet the checkpoint. It undoes commits only on proof that they conflict with that block ([3502](bugs/3502-rewind-undoes-right-commits.md)). After the cut neither holds, and later it has the block. So a repeated order lowers no height twice.

The checkpoint and the pending cut are one file, replaced atomically, and every start finishes a pending cut. The other order, cut first, lets a crash start a node that has forgotten its commits and lacks the checkpoint.

## The restart

The cut reuses the offline rewind, and the process then executes itself again. A rewind inside the running coordinator would need every component, the executors and the block streams to handle a falling committed height, which none does today.
Exiting instead would depend on a supervisor.

## Limits

- An emptied data directory loses the order. No design avoids that without a write to the config: old keys or an old epoch in it have the same effect. The guide ends with an export of the anchor, and the fleet table names such nodes.
- If the abandoned chain is much longer than the right one, followers wait long, or need checkpoints.
- An external engine is not rolled back.

## Other orders

All orders use one new path, `POST /orders`. A `dry_run` parameter on the existing `DELETE` paths was the first idea, but release 0.4.0 ignores the query, and would have carried out a dry run.
Orders always need a token, also over loopback: a checkpoint decides what a node commits, and any local user or proxy reaches loopback.

## Slow nodes

The time from a header's arrival to its body's misses a node whose headers are late too, and a block's timestamp has a resolution of a second and the miner's error. The table therefore compares wall-clock arrival times of the same heights across nodes.
Against the earliest node, one slow clock would make all others look late, so the reference is the median. The histograms use the timestamp, whose error is the same on every node.

## Trial

100 processes on three shared cores, with three signers, `members_only`, TLS and tokens, and a block every 2 s at a depth of 100. One run of each; the commands were those of the guide.

| Fault | Result |
| --- | --- |
| A 130-block reorg while a signer and two followers are down | The rewind took 5.3 s, and 96 nodes were synced 3 s later; the 97th had a planted quorum of three. The other three returned as `diverged`. The repeated command changed only them, and all 100 were then on the right chain, with no ban |
| Every engine rejects one valid block | `clear-invalid-blocks` took 1.2 s, and all were synced 3 s later |
| One node behind a 500 ms round trip, and one with another quorum | They were the table's first two rows, and its only warnings: `+1479ms`, where most others had less than 150 |
| No token | All 100 refused the status and the order |

The trial found two faults. A signer that downloaded its blocks again after the wrong verdict was reported as slow, so only the first arrival of a height now counts.
And the signers' rows, which have the cause, were buried among 94 stalled followers, so they now come first.
