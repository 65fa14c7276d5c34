# API connections

## Problem

The server stopped accepting at 128 connections. A pool of 130 keep-alive clients, each with a request every 10 s, made `/healthz` time out,
so a supervisor would restart a healthy node. [Bug 603](bugs/603-api-connections.md) was the same fault with event streams, and its fix covered only those.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| A higher limit, or a shorter idle timeout | Moves the threshold. A client that polls faster than the timeout is never idle |
| A second port for probes | Every deployment would have to change, and idle clients of that port block it in the same way |
| Always accept, and evict the least recently used connection | Clients that download large bodies evict one another, and none finishes. An eviction can also cross a pool's next request, which then fails |
| The same with a grace period for new connections | The accept rate is then at most the limit divided by that period, so silent clients fill the listen backlog |
| Always accept; reads and streams hold slots, and only a connection without one is evicted | Chosen |

The two parts have separate effects. `Connection: close` above three quarters of the limit keeps pools of well-behaved clients from ever causing an
eviction. Eviction handles clients that send nothing, half a request, or requests whose replies they do not read.

The limit rose to 512 so that clients which wait for a read slot are rarely evicted, and the buffer of a connection fell from 32 to 16 KiB.

## Result

One run on three cores, with a development build. Each row adds 2,500 connections that stay open, with a probe after every 100.

| Clients | Slowest `/healthz` | Descriptors | RSS |
| --- | --- | --- | --- |
| None | | 29 | 19 MB |
| Silent | 25 ms | 541 | 31 MB |
| 16 kB of an unfinished request | 4 ms | 541 | 44 MB |
| Event streams | 2 ms | 513 | 44 MB |
| 20 pipelined block requests, never read | 5 ms | 478 | 47 MB |

## What failed

The first version listed connections by task, and released the descriptor inside the task. It could then evict a task that had
ended but was not yet joined, and wait for a descriptor forever. The new test hit this on its first run. The listed object now owns the descriptor.
