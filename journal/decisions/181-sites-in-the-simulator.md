# Sites in the simulator

## Problem

The simulator could limit each stream separately, but had no queue that streams share, no sites, and no fault of a whole site. A new transport will relay entries
inside a site and move the leader, and its safety must be checked on such networks.

## Design

`Config.Sites` applies the model of `bench` ([179](179-sites-in-bench.md)) in simulated time. A stream between sites cuts its messages into segments, and they wait at the sender while the
queue is full. Unsent messages end with their process, or with a reset of the stream. A catch-up pays for each round trip and each read on the same paths.

Queueing whole messages would have been shorter, but a heartbeat would then wait behind a megabyte of another connection, which TCP does not make it do.
`LimitLinkRate` and `DelayLinks` stay for the scripted tests that depend on their exact timing. Without `Config.Sites`, no draw of any seed changes.

`TestRandomSites` draws a topology, with 0.5 to 150 Mbit/s and round trips of 2 to 40 ms for each pair. It adds the loss and the isolation of a site, stalls and a narrowed path to the usual faults.
Every fourth seed changes members too. Progress is required only after healing.

## Results

    go test ./internal/testkit/simulation -run TestRandomSites -first-seed 101 -seed-count 12000

Those 3,000 seeds, and seeds 1 to 100, broke no safety invariant, on the working tree that became commit 0273687b. Seed 1172 found [a livelock of two removals](../bugs/removals_of_last_two_voters_swap_leadership.md), which needs no sites.

    go test ./internal/testkit/simulation -run TestSiteLiveness -site-liveness -seed-count 100

This test requires the targets under a steady load, with links that carry 1.4, 2.4 or 5 copies of the log. It is off by default, because 27 of 100 seeds fail. The 20 that it prints are of three kinds:

| Fault | Seeds | Result |
|---|---|---|
| The leader, its site or node 5 is lost, and a link carries 1.4 copies | 9 | No commit for 1.7 to 3.0 s, after only 3 s of lag |
| A stall of 100 ms, with round trips of 10 ms | 8 | 3 to 7 refusals at 200 writes a second, and once an election |
| The leader or its site is lost, with enough bandwidth | 3 | A commit gap of 106 to 112 ms, against a target of 100 |

Remove the flag once it passes.
