# A majority releases a block early

## Problem

The hold listed reasons to wait: a dial, a claim, a proof. Every fault that nobody had listed released a lighter fork at once. Testers found three in one hour
([3201](bugs/3201-failed-lookup-skips-the-hold.md), [3202](bugs/3202-restart-ends-a-challenge.md), [3206](bugs/3206-bitcoin-peer-is-not-polled.md)), and a silence of 3 s was known.

## Options

The figures in this table are from the simulated prototypes of a model that reviewed the design.

| Option | Result |
| --- | --- |
| Fix each fault | Done too, because those promises hold for any number of liars. It leaves the next fault |
| Always wait 24 s | No wrong commit in 500 seeds with outages of 3 to 12 s, but `main_10gbit` falls from 0.99 to 0.75, and every cold start waits |
| Wait unless most listed sources confirm | Chosen. 9 wrong commits instead of 41, all with a lying majority. `main_1gbit` is unchanged |
| Count headers as votes | An honest node relays a held fork, so one liar and one echo were two of three |
| Count only the slots | 40 liars of 120 were a majority of 50 slots |
| Drop the waits for dials, lookups and pauses | 6 of 1,000 `compound` seeds committed a fork |

## What the prototype lacked

| Change | Without it |
| --- | --- |
| No second wait after the deadline has released blocks in this gap | Two invalid branches each waited for a majority, and seed 175 of `discarded_headers_are_fetched_again_despite_a_branch_of_equal_work` exceeded 30 s |
| A name votes like most of its addresses | One name for all peers gained nothing, because any of its addresses cast its vote |
| An address votes once | A peer that was listed by name and by address never had a majority |
| No voters are no majority | [K30](bugs/K30-stranger-confirms-first.md) |
| `hold_reason` in the status | The wait looked like missing headers |

At first, a name's addresses that had never answered did not count, so that an unreachable IPv6 address cost no wait. That let one liar of three win ([5601](bugs/5601-name-hides-absent-addresses.md)).

## The tests

The wait hides bugs in the rest of the hold: a test with one liar and one honest peer passes for 24 s whatever the challenge does. So the directed tests and the short sweeps run twice,
once with `Config::assumes_majority`, which exists only with the feature `test-utils`. The new tests of single faults have two liars of three.

50 tests expected an earlier commit. Most got an honest majority, a checkpoint or older headers. Nine whose subject needs a minority's blocks to be released early keep their workload. They run with and without the wait, since a second reader found that the ports had lost strictness ([5607](bugs/5607-ported-tests-were-less-strict.md)).
Giving one test a second honest peer exposed a forgotten chain ahead of a slow clock, which a tester found at the same time (5002).

## Fresh seeds

Neither release 0.5.0 nor the new code committed a forged block. The table counts the gaps over 30 s.

| Profile | Seeds, from 56000000 and 57000000 | 0.5.0 | New |
| --- | --- | --- | --- |
| `forks`, `slowest`, `follower`, `mixed` | 600 each | 0 | 0 |
| `signers`, `many-honest`, `full-link`, `quarter-rate` | 200 each | 0 | 0 |
| `outages` | 600 and 1,500 | 1 | The same one |
| `compound` | 600 and 1,500 | 3 | The same three, and 57000878 |

In that seed a liar contests the released blocks with conflicting work beyond the deadline, which is [513](bugs/513-forks-with-work-delay-commits.md).

## Costs

- Simulated `main_1gbit` is unchanged: the first commit comes after 0.69 s, and the efficiency is 0.996. In `fleet/nodes_30` they go from 6.3 s and 0.906 to 24.1 s and 0.905.
- With at most half of the list confirming, the first commit above the checkpoints takes 24 s after each start. The ages are not stored.
- Nodes without signers that mostly list each other always pay that. Naming the outside peers in `sources` avoids it.
- The wait leaves 6 s of the 30 s for execution. A sidecar whose full node needed 3 s for each call exceeded the gap beside one useless peer, as a bare claim could make it do before. Later runs took 15 s ([5607](bugs/5607-ported-tests-were-less-strict.md)).
- One advancing peer among 999 that have stopped gave a gap of 14 s, where it had been under 12 s.

Later, a chainsync peer's vote was limited to blocks that rest on no early release ([5606](bugs/5606-old-neighbor-votes-for-a-fork.md)).
