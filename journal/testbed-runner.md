# Measuring a node from outside

The runner decides whether every other result is believed, so each figure had to come from somewhere
that the node does not control, and each check had to be shown to fail.

## Redundant bytes

The first plan was the honest peers' body bytes minus one copy of the chain. That reads 0 whenever
partial liars deliver valid bodies: in the short main job the honest peers sent 0.74 copies, so a node
could have fetched a quarter of the chain twice unseen. Honest peers now add to one shared counter per
node and height, and only the excess over each body's length counts. A wipe at half the chain must
show at least 0.5, which a test asserts.

## Liars that help

The first "one honest peer among 49 liars" passed in 2.3 s, and the per-peer traffic showed why: the
honest peer had sent 12% of the chain, and four `bad-header` peers most of the rest. The node had never
asked them for the bad header, so they were fast, valid sources. Scenarios that need useless liars now
give those peers no bodies, and the fleet scenarios do the same so that no liar is a fourth archive.

## The bound is not always a bound

`limit_seconds` integrates the least of the rates. A node beats it legitimately when it downloads
while its executor is blocked and then executes faster than the link, or when a liar that is counted at
zero delivers valid bodies first.

| Option | Verdict |
| --- | --- |
| Model link and executor as two queues in series | A true bound, but it changes the published definition and assumes unlimited staging |
| Fail every run above 1.02 | Fails correct nodes |
| Keep the definition, and fail only an excess that neither case explains | Chosen |

## Cleanup after SIGKILL

| Option | Verdict |
| --- | --- |
| Children watch their parent | Misses a stopped process, needs code in the node, and leaves the data |
| `PR_SET_PDEATHSIG` before `exec` | Needs `unsafe`, and leaves the data and the cgroup |
| PID and mount namespaces | Unprivileged user namespaces are often disabled |
| One process group, and a cleanup process outside it that waits for the runner's pipe to close | Chosen; tested with stopped peers under SIGINT and SIGKILL |

## Addresses

Binding port 0 and passing the port on leaves a window in which another run takes it, and a killed
process must come back on the same port. Each run instead locks a `127.N.0.0/16` with an abstract
socket, which the kernel releases on exit, and uses constant ports.

## Events by height

An event at a fixed time can miss a short run on a fast machine, or hit a node that has not started on
a slow one, and the scenario then passes without testing anything. `at_height` ties the fault to
progress, and `min_event_count` fails a run in which it never happened.

## cgroup v2

`scenarios/ci/small_budget_cgroup.toml` was run on v2 in an emulated guest with Linux 6.1. Its peak was
74 MB of 134 MB.
