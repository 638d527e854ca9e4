# 485. Test: relays and the commit path

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

Build 199fc24f, on a host with a load average of 40 to 175. No loss and no wrong answer was found.

## Find

`slow_link_to_relay_leaves_its_site_behind` (stall). The fix of slow relays misses a link on which heartbeats do not wait behind the log.

## Histories

linkcheck got three new faults: a switch of one node between 0.3.0 and this build; a cut or delay of all answers to the leader for 0.1 to 3 s, which aims at deferred appends; and cuts, delays and limits on routes, mixed with transfers.
Each run had ordered requests, streams, reads and values of up to 1 MiB. It replayed the ledger against the history, and compared the replicas' chunks and snapshot manifests.

| Sites | Further faults and settings | Requests | Terms | Result |
|---|---|---|---|---|
| 3+2 | Kills, pauses, transfers | 80,966 | 35 | Passed |
| 2+2+1, mixed with 0.3.0 | Upgrades and downgrades, faults of single connections | 80,391 | 38 | Passed |
| 2+3+2 | GOMAXPROCS=1, kills, wipes, many link faults at once | 51,772 | 27 | No violation in the history, and the stall of the first lead |
| 2+3, mixed with 0.3.0 | GOMAXPROCS=2, upgrades and downgrades, wipes, cuts of a site | 139,401 | 30 | Passed |
| 1+2+2 | Old disks, replacements, pauses | 88,542 | 25 | Passed |

Faults were drawn at random from those kinds. No log line or metric was used to show that an append was deferred, so the coverage of that path is not proven.

## What else held

- With a remote site of three nodes, 19 cuts, delays and limits of links to, from and beside the relay caused no gap between commits above 0.7 s.
- After a stall of 1.5 s of all links between sites, writes of 500 kB returned to their rate within 3 s, as in the earlier build.
- Beside about 10,000 small writes a second, every put of 200 kB to 1 MiB committed within 0.3 s. The median of 1 MiB was 109 ms, and 79 ms in the earlier build (one run each).
- Reading `unfair.Mutex`, the key counter, the reactor's exit of workers, the fragment cache, the split of a batch and `deferred_appends.go` showed no defect.

## Changed tests

The mutation `sites/failed-relay-is-kept` patches the same text in the new file, and its test is unchanged. With the patch applied, `TestLeaderFallsBackWhenARelayFails` fails in four subtests with the expected message (490 to 545 ms against 100 ms). It is as strict as before.

## Leads

1. The leader is cut from one site, and the link from the last site's node to the leader carries 30 kB/s. The other four nodes have fast links to each other, but the leader stays. Under linkcheck's load, nearly all writes with a timeout of 1 s failed for 24 to 40 s, in 3 of 3 runs of this build and 1 of 2 of the earlier one. A smaller script failed in only 1 of 5 runs, so there is no case.
   `SaturationMonitor.CheckProgress` needs a majority without the leader that responds, as documented. `sumQueuedRequestRates` also counts unresponsive followers among a majority without a queue. A similar state of seven nodes lasted over 80 s.
2. When only data connections were held (from the relay to both site peers, or from the leader to both), a node that still had a working route missed a read of 1.5 s. Each was seen once.
3. A delay of 700 ms on all links from the leader's site stopped writes of 500 kB through the old leader for 7 to 8 s, in both builds. The delay lasted about that long.
4. Not run: TLS, the full rate, power loss, and a node that starts behind a standing queue of 500 ms, whose `lowestSample` then takes that queue for the path.
