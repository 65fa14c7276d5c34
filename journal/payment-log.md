# The payment log

Release 0.4.0 saved the mempool just before each rollback. It lost what arrived during the save, exceeded its quota, or was unsaved at a kill (bugs
125, 128 and 375), and a kill of the full node lost the whole mempool. No RPC call lists and disconnects under one lock, so the sidecar must have a payment before its sender is answered.

The [order of conflicts](payment-order.md) has since been replaced, and each record has a [second copy](payment-copies.md). The sections below describe release 0.5.0.

## Decisions

| Question | Chosen | Rejected, and not built unless stated |
| --- | --- | --- |
| Log before or after the full node's answer | After. Only authenticated, valid payments reach the disk, and the client still waits for the sync | Before: anyone could fill the disk, and each refusal needs a second record |
| Storage | One append-only file on the store's `FileSystem`, whose fault injection then tests it. The index is in memory | An embedded database: no index in memory, but several pages for each sync |
| When is a payment mined | When a committed block of the sidecar's own store has it | The reply to a resubmission. `litecoind` answers -27 only while an output is unspent, and otherwise -25, as for a missing parent |
| When to replay | Whenever a listing lacks a logged payment that no block has | After a known rollback: a failed reorg and a restart leave the tip unchanged |
| A failed write | HTTP 503 without JSON | A JSON-RPC error, which a wallet takes for a rejection, although the mempool has the payment |
| ZMQ | `rawtx` with `sequence` | `rawtx` alone also carries every transaction of every block |
| `maxburnamount` | A call with an empty transaction tells whether the parameter exists | The version number: it needs another whitelisted method |

## Wrong guesses

- I let whatever the mempool has replace its conflicts in the log. But a killed full node loads an old `mempool.dat`, so an original would have deleted its acknowledged replacement.
  My remedy was that both stay, and the one that the mempool refuses as a conflict is removed. That was still wrong; see [tombstones](#tombstones).
- I expected polling to make the saving of mined ancestors needless. A parent that was mined between two polls was lost in a test, so that step is back.
- I expected a separate thread to end bug 488. With 3 s for each call, no commit came within 30 s until a due flush was moved behind it.
- I kept a short wait for one more listing before a rollback. Without it, wallets that still call the full node would lose up to 250 ms of payments, more than with 0.4.0.

## Tombstones

A model tester found four bugs on real processes. Take A(x), its replacement B(x, y), the replacement of that C(y), and a cheap new spend D(x).

| Bug | Cause |
| --- | --- |
| After a kill, `mempool.dat` restored A, and the log deleted the acknowledged D | A refusal as a conflict counted as proof of a later spend |
| The restored A was logged and broadcast | The log had forgotten A |
| A returned after the batch [A, B, C] | The calls of one batch counted as concurrent |
| On a full disk, a batch with `sendtoaddress` got 503, and its repetition paid twice | One status covered calls that are not idempotent |

The first three have one cause: the log took the order of acceptance from the mempool, which a restart rewinds. Now only a commit or expiry removes an entry, and a replacement
turns it into a durable tombstone. A replacement needs a named later spend: an acknowledgment, the order of a batch or of ZMQ, or a logged payment that the mempool has while it refuses the original.
In the last case the entry's time, which `mempool.dat` preserves, tells a restored payment from a new one.

| How to get past a restored A | Result |
| --- | --- |
| Replay the tombstones that replaced it, in order | Chosen. It needs no further method, and leaves the mempool as it was. It fails without `mempoolreplacement`, or if C has already returned |
| Broadcast from the log, without tombstones and with the payments that they block | Also chosen, because only this always works |
| `prioritisetransaction` with a negative fee | Not built: A stays in the mempool, and the delta outlives a later revival |
| `savemempool` before each acknowledged replacement | Not sufficient: a restored backup defeats it. Added later for a full node that mines ([6101](bugs/6101-current-conflict-skips-the-mempool-save.md)) |

For the fourth, the whole request fails only if all its calls are `sendrawtransaction`. Otherwise only those get an error.

Two further finds came from the tests of this change. `litecoind` waits 30 s for an idle connection at its exit. Closing that of the ZMQ lookup was not enough: the full node deletes its cookie first, so
the pollers never used theirs again. And a full node that has lost blocks loads committed payments again, so logging a listed payment lowers the height from which blocks are searched.

A second model tester found two replacements that left no tombstone, so that A returned once C had replaced B:

| Bug | Fix | Not built |
| --- | --- | --- |
| Two clients sent A and B at once, and both were acknowledged. The log could not order them | Requests that spend the same output run one at a time | Comparing fees: the log does not know the values of the inputs |
| Beside ordinary peers, a direct B was never logged, so the refusal of A named no later spend | Such a refusal makes the next poll search the mempool for conflicts of logged payments | Trusting the refusal alone: a restored payment would delete an acknowledged one. `gettxspendingprevout`: `litecoind` lacks it |

The same tester lost an acknowledged payment by sending its copy without a witness. The full node answers any bytes whose id its mempool has, and the log took them.
The endpoint now logs the mempool's form, which costs one more call for each request. Keeping the first bytes of an id was not enough, since those can be the copy.

**Open.** Nothing evicts A before the sidecar's next poll, and a full node with ordinary peers may broadcast it. A direct payment that is replaced before any poll sees it leaves no tombstone, and replaces nothing.

## Derived replacement

Bug [2130](bugs/2130-older-conflict-replaces-an-acknowledged-child.md) and its incomplete fix had one cause: a tombstone stored a conclusion, "this will not be mined", which a block can refute.
The log now stores only the evidence, one flag that says "accepted after each conflict before it". `precedence.rs` derives who is replaced from that order and the blocks of the current chain.
Where the sections above say tombstone, read replaced payment.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Does A(x) return once C(y) is mined, which makes its replacement B(x, y) unminable? | No. A returns only if B loses to a payment that preceded B | "Replaced while the replacement can be mined": C may pay A's recipient, so A would pay twice. The trial requires that A stays out |
| How A stays out once the commit of C has removed B | That record cancels A alone. A block that has A still overrides it, so A's children are safe | Keeping B: its memory, and the chain's evidence is gone after a restart |
| Does a new direct payment replace at once? | Only once the mempool refuses its conflict; then it is logged again with the flag | At once: a reorg returns transactions that the log never had, and those would displace an acknowledged fee bump |
| Does an acknowledged child revive its replaced parent? | No | Yes: a child and a bump that are sent at once can reach the log in the wrong order |
| How to tell a direct resend from a restored payment | It is newer than its conflict, evicted that between two listings, and the mempool refuses the conflict | Its time alone: a reorg and the sidecar's own evictions renew that |

A change updates only the conflicts and descendants that it reaches, and a payment without conflicts reaches none. Older logs open unchanged: their tombstones count as cancelled.

`model_tests.rs` runs random sends, bumps, children, mined conflicts, reorgs, commits, kills and compactions against a model of the full node. Its first 430,000 histories showed three ways
in which a replaced payment returned, and no loss. After the fixes, 280,000 fresh ones passed.

| Bug | Fix |
| --- | --- |
| A payment that had returned, because its replacement was void, won a refusal and so moved behind that replacement. A reorg then left the replacement replaced | A refusal does not move a payment behind its own replacement |
| The sidecar's own replay of an evictor counted as a direct resend | That replay clears the evidence |
| A resend had to be newer only than the conflict that it evicted, but replaced all | It must be newer than all |

Two further failures were errors of the checker: the sidecar cannot tell a transaction that it first sees in a block, and that a reorg returns, from a direct payment.
The model has no concurrency and no ZMQ, and repeats the tracker's order of calls instead of running it.

### What a poll cannot see

Two cases were first inferred from the code, and then reproduced on `litecoind`.

| Bug | Chosen | Rejected |
| --- | --- | --- |
| [2290](bugs/2290-both-nodes-prune-the-block-of-a-replaced-parent.md): both nodes prune the block of a replaced parent before its search | Submit each replaced payment with the lowest `maxfeerate`. The full node answers -27 if an output is unspent, and otherwise refuses the fee. If no uncommitted block has the payment at that tip, it is committed | `gettxout`: the same evidence, but a new entry in each `rpcwhitelist`. Trying the child: it needs a durable mark of the gap, and misses the child of a mined child unless all descendants are tried |
| [2291](bugs/2291-reorg-between-two-polls-counts-as-a-resend.md): a payment that is mined and disconnected between two polls counts as sent again | Before a resend counts, look for the payment in the branches of `getchaintips` | Comparing the tips of both polls: they are equal after `invalidateblock`, and differ after any ordinary block |

The model's checker had an exemption for the second case, which is deleted; 30,000 histories passed without it. The model has no pruning.

## The invariant of an acknowledgment

Bug [2104](bugs/2104-acknowledged-child-of-an-unlogged-parent.md) was the eighth in the log, and the second in which it held less than a replay needs. So the endpoint now establishes one condition before it answers:

> The payment and each of its ancestors is either in a committed block, or in the synced log with bytes that the full node has verified. It stays there until a commit, a replacement or the payment's own expiry.

Only commits are durable. The mempool, the full node's blocks and the sidecar's uncommitted blocks can all be gone at once. Checking the code against that condition found four violations:

| Violation | Fix |
| --- | --- |
| An ancestor in the mempool was logged only by a poll, and never beside ordinary peers | The endpoint follows `depends` |
| A mined ancestor was logged only before a rollback by the sidecar, not before a reorg or a kill | The endpoint keeps the ids of the full node's uncommitted blocks. The step before a rollback uses the same code, and now also precedes a reorg |
| If `getrawtransaction` failed, the request's unverified bytes were acknowledged | They count if they have the mempool's `wtxid`, which also saves that call. Otherwise the answer is 503 |
| A parent expired up to 14 days before its child | It expires with its last descendant |

The hard part is to prove that a parent is committed. That the mempool lacks it proves nothing, since a rollback may just have evicted it with its child. So one batch reads the tip, the child's entry and the tip again.
If the entry exists and the tips are equal, each parent outside `depends` is in that chain. A payment that has already left the mempool is acknowledged only if it is mined or a tombstone.

| Not built | Reason |
| --- | --- |
| `gettxout`, whose depth is atomic | It fails for the parents of a mined ancestor, so the ids of the blocks are needed anyway. It is also not in the `rpcwhitelist` of 0.4.0 |
| Ids from the sidecar's own blocks | A full node with ordinary peers has blocks that the sidecar lacks |
| Trusting every logged parent | A poll logs it without its mined ancestors. A flag in memory marks those whose ancestors were checked |

**What it does not cover.** A coinbase cannot be replayed, which matters only if over 100 blocks are uncommitted. An ancestor that is a tombstone stays one. The two tips are also equal if the full node
connects the parent's block and disconnects it again between two calls of one batch; see [2104](bugs/2104-acknowledged-child-of-an-unlogged-parent.md#the-rest).

## The trial

The tests of `tools/payment_trial.sh` with 100,000 coins, one run each and both at once, in 625 and 605 s: release build of `34f0527d`, `litecoind` 0.21.2.1, all processes on 3 cores of a loaded 32-core VM.
Each restart loads a `mempool.dat` with 5,000 replaced payments. No acknowledged payment was lost. The 5,000 and their replayed replacements had left the mempool at the end of each round, and no other replaced payment was ever listed.
The trial checks the mempool; `network_gets_the_logged_payments_while_the_mempool_keeps_a_replaced_one` checks the broadcast.

```
# rollbacks
[Eviction]: 41500 acknowledged, 12000 replaced, 29500 in the mempool 90.1ms after the last call; peak RSS 49 MB
[SidecarKill, FullNodeKill]: 65500 acknowledged, 14000 replaced, 51500 in the mempool 219.4ms after the last call; peak RSS 63 MB
[PowerCut]: 89500 acknowledged, 16000 replaced, 73500 in the mempool 659.4ms after the last call; peak RSS 78 MB
[Eviction, SidecarKill]: 113500 acknowledged, 18000 replaced, 95500 in the mempool 554.0ms after the last call; peak RSS 86 MB
[Eviction, PowerCut]: 137500 acknowledged, 20000 replaced, 117500 in the mempool 33.3s after the last call; peak RSS 117 MB
# failed_reorgs
[Eviction]: 41500 acknowledged, 12000 replaced, 29500 in the mempool 96.8ms after the last call; peak RSS 65 MB
[SidecarKill, FullNodeKill]: 65500 acknowledged, 14000 replaced, 51500 in the mempool 220.7ms after the last call; peak RSS 75 MB
[PowerCut]: 89500 acknowledged, 16000 replaced, 73500 in the mempool 498.9ms after the last call; peak RSS 115 MB
[Eviction, SidecarKill]: 113500 acknowledged, 18000 replaced, 95500 in the mempool 610.3ms after the last call; peak RSS 112 MB
[Eviction, PowerCut]: 137500 acknowledged, 20000 replaced, 117500 in the mempool 36.5s after the last call; peak RSS 145 MB
```

After replacement became derived, the trial of rollbacks passed again in one run of 560 s, at `a9e85eda` on 4 loaded cores. Its counts were the same, its peak RSS 134 MB, and its last round took 46 s.

With the fixes of 2290 and 2291, both trials passed at once in 726 and 743 s, in the dev profile on 4 loaded cores. Their counts were the same, their peak RSS 156 and 119 MB, and their last rounds took 58 s. With the fix of 2293, that of rollbacks passed again in 703 s.

Of the 35 reproductions of wrong answers, 33 passed on an earlier build. The other two failed in their setup, and so tested nothing: one recorded no heartbeat, and one timed out before its first scrapes.

## Throughput

`TMPDIR=/dev/shm tools/payment_trial.sh 24000 timed`, with the release build of `34f0527d` on 3 cores of a 32-core VM whose load average was 70 to 100. The log is on tmpfs, so a sync costs nothing.
The direct rate varies fourfold with that load, so only the orders of magnitude hold.

| Clients | `litecoind`, payments a second | Endpoint, payments a second | Median latency, ms |
| --- | --- | --- | --- |
| 1 | 490, 1,131, 1,867 | 277, 448, 452 | 0.5 to 1.1, against 1.7 to 3.6 |
| 64 | 3,867, 5,786, 5,471 | 1,121, 990, 1,120 | 9 to 14, against 50 to 59 |

With the log on the VM's shared disk, one client got 293 and 121 a second, against 1,682 and 936. That run hit its timeout before the 64 clients.

Development builds before and after the check of ancestors ran alternately, twice each. With 64 clients the endpoint took 1,102 to 1,599 a second before, and 591 to 1,170 after.
The direct rate was also lowest beside the lowest of those, and with one client the noise exceeded any difference. The check adds two `getblockchaininfo` calls of 0.11 ms each.
The likely limit, before and after, is that each request's lookup runs alone and on a new connection. One lookup for all waiting requests, like the log's group commit, is not built.

At `0b2b2dfc`, with `60000 timed` on 4 cores and a load average of about 700, one client got 496, 248 and 217 a second against 1,970, 383 and 313. 64 clients got 607, 800 and 854 against 3,090, 3,504 and 3,708.

## The sidecar's own full node as its peer

Comparing addresses fails behind a proxy or NAT. Disconnecting such a peer would break a full node that has ordinary peers and is the sidecar's source. So each dialed connection has
a tag that `getpeerinfo` shows, and counts only after that lookup.

Two sidecars that listed only each other's full nodes were still ready. No message of the Bitcoin protocol says whether a peer is cut off, so only this cycle can be recognized, and only from inside:
each member sees another's tag on its own full node.

| Option | Result |
| --- | --- |
| Count those tags. While they could account for every Bitcoin peer, a peer must deliver a block that the sidecar lacked | Chosen: no message and no timer. It covers symmetric rings and meshes of any size. In another closed group, at least one member notices |
| Repeat the tags in the user agent, and look for one's own | Exact, but a user agent changes only with a new connection, which a stranger could then force |
| Repeat them in `feefilter`, which `getpeerinfo` shows | A false message to every public peer |
| Disconnect other sidecars from a full node without ordinary peers | It cuts off a working chain of sidecars |

The cost: a sidecar with one real peer, whose full node another sidecar has dialed, is unready and sends no payment from its start until the next block.

## The walk over mined ancestors

A model tester found three faults in the walk on real processes. None lost a payment.

| Fault | Change |
| --- | --- |
| A full node that keeps 288 blocks had pruned some of 300 uncommitted ones, so every payment got 503 | The store supplies the blocks that the full node refuses. The full node stays first, since it may be ahead, and it decodes Litecoin's last transaction |
| One mutex covered a whole walk: 4,000 ancestors delayed an unrelated payment by 12.5 s | It covers one lookup of 8 ancestors, and is handed over fairly. I expected that to end the delay, but 9.5 s remain: the replay of the new entries waits for the request's submission lock, and later requests wait behind it, for at most 10 s. Marking them as mined would avoid that, but a reorg above the scanned blocks would then never replay them |
| Ancestors that filled the index stayed after the 503, and 810 of 1,000 later payments were refused | A refused request removes those that it added and no other needs. A concurrent walk then starts again |

Three faults remained:

| Fault | Change | Rejected |
| --- | --- | --- |
| The 9.5 s above | The replay takes the locks on inputs that already order the requests, and skips a payment whose input is locked. The lock for all requests is deleted | |
| A poll logs the refused payment as a direct one, so the walk before a reorg filled the log again | That walk also removes what does not fit, and bisects its set of parents, so that the other payments keep their ancestors | One walk for each parent: eight times the calls, within the 5 s of a rollback |
| A block that was pruned or skipped before its search settled nothing. The child of a replaced parent in it would stay replaced | The full node supplies that block | Holding back pruning: it does not cover the blocks that a sidecar skips after an outage |

The walk is still as long as the ancestry, and each ancestor costs a read of its block. That is unmeasured on mainnet's blocks.
