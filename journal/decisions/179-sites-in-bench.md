# Sites in `bench`

## Problem

Ports run five nodes in three sites, and all tuning had been on loopback. `bench` could delay each node's links, but had no bandwidth, so none of the five failures that
a model reviewer found with a separate harness could be shown with the product's own tool. The transport is about to be replaced, and each step needs a quick, repeatable judge that also runs old servers.

## Options

| Option | For | Against |
|---|---|---|
| Network namespaces, a token bucket and a relay of frames | Real TCP | Needs root and Linux. This kernel has no netem, so every frame crosses a user process, about 13,000 a second for each saturated path |
| TCP proxies in a process of their own | Isolated from the generator's handshakes and collections | A control protocol for every fault, and a second mechanism beside the proxies that tests already use |
| **The existing TCP proxies, on one model** | One mechanism for tests, `bench` and the simulator. No privileges | No congestion window ([180](180-site-model-against-tcp.md)). Shares a scheduler with the generator, so its lag must be measured |

I built the third, and the first only as a check. `sitenet` has no clock and no I/O. A path is a FIFO queue with a rate, and then a delay. A stream
sends segments of at most 0.5 ms of the link's time, and waits while the queue exceeds its limit. `Links.SetDelay` and the fault `slow-link` now set the conditions of a path of the link's own, and
`--link-delay` and `--link-jitter` are gone. The socket filter of the `*-loss` faults stays, because it tests the kernel's retransmission timers, which no model can.

## Decisions

- **Only traffic between sites is proxied.** Terminals reach their own site directly. Those that use another site go through a proxy and share the link with the log.
- **A lost site is silent.** SIGKILL closes connections, which tells the peers at once. The default outage pauses the nodes and cuts their links, and kills and reboots them only at the return.
- **Terminals survive their site's nodes,** so the load stays at its peak.
- **Node 1 leads at the start, and the conditions hold only from the warm-up through the drain.** The preload and the checks run at loopback speed, so a site that never catches up still gets its files compared.
- **Figures come from `/v1/status` and `/metrics` alone,** so that any release works. Refusals are the nodes' own counts, since the Go client hides its attempts.
- **The share of the spare bandwidth counts cleared lag, not bytes on the link.** A catch-up that fills the link with copies that never converge would otherwise score 100%.
- **`--uplink-mbit` exists** because a returning site can delay the others only where they share a bottleneck with it.

## The wait has a floor of its own

The first run gave p99 waits of 41 and 80 ms for floors of 10 and 20, with a proxy lag of 0.55 ms. Part of that is the workload:
a terminal has one request outstanding and Poisson arrivals, so a write can wait for the previous one. A million draws of that queue, at 7.5 arrivals a second and a constant time per request, give:

| Time per request, ms | 10 | 20 | 40 | 80 |
|---|---|---|---|---|
| p99 of the wait, ms | 19 | 42 | 115 | 440 |
| Target that was set for it, ms | 16 | 28 | 52 | |

No server can meet those targets for the wait. The report therefore gives the p99 of the requests alone too, and keeps the wait, which is what a clerk sees.

[182](182-release-0.2.0-across-sites.md) has the runs, with the cost and the lag of the proxies.
