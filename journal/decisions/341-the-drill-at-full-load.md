# The drill at full load

**Problem.** The drill of a lost site had run only with a few terminals. The figures at 30,000 handoffs/s in [215](215-standby.md) came from a loaded machine, with no check of the history across a failover.

| Driver | Verdict |
|---|---|
| `ledgerkv bench`, or `promisecheck` | Not used. Their checks of a running load assume one ledger that loses nothing |
| `TestDrillOfALostSite` at a higher rate | Not used. It checks sums, and its terminals have no schedule |
| [`experiments/standbydrill`](../../experiments/README.md#standby-drill) | Written. Each handoff has its own event key, and the audited export is compared with every answer |

All clients run in one process, which a limit of 20,000 descriptors allows for 2,000 terminals. With 4,000 it ran out of them during the failover, so each of 2,000 sends 15 handoffs a second.

## The wait that it found

On a machine with a load average of 170, at only 1,500 handoffs/s, the median terminal needed 47 s to follow a switch. The client closes its connection after each `wrong_ledger`, so every retry costs a handshake.
Its request for the statement needs another, and gives up after 2 s. The likely cause is that those requests queued behind the retries; no profile confirmed it.

A superseded node now sends the statement with the error, and the Go client adopts it from there. One later run gave 6 s, but at about half that load average, so **no gain is claimed**. The other three clients still ask.

## Measurements

These are three consecutive runs on an otherwise idle 32 vCPU virtual machine, with `GOGC=400` in every process. Ten nodes, SeaweedFS and the clients shared its processors and one disk.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Time for which the vCPUs waited for the host | 833 s | 49 s | 15 s |
| Lag of the first standby, median and maximum of 10 s | 0.48, 0.79 s | 0.53, 0.85 s | 0.51, 0.82 s |
| From the first kill until `promote` returned | 1.29 s | 1.29 s | 1.44 s |
| Until the median and the last terminal had an answer | 2.44, 4.20 s | 2.35, 4.15 s | 2.33, 4.44 s |
| Until a new standby of the successor was ready | 70 s | 26 s | 31 s |
| Its lag | 0.59, 1.20 s | 0.54, **8.22 s** | 0.49, **4.16 s** |
| Planned switch, from the fence until the successor served | 3.84 s | 1.95 s | 2.18 s |
| From that command until the median and the last terminal had an answer | 5.25, **8.97 s** | 2.52, 4.46 s | 2.74, 4.80 s |
| Handoffs kept, refused, and lost in the reported tail | Not checked | 2,208,270; 29,043; 8,675 | 1,853,069; 19,223; 1,213 |

Run 1 reached a time limit of 175 s before its history was checked, so it has no result. Its times are here because they are the worst.

The two maxima of the second standby miss the target of 2 s, and are unexplained. A node is ready at a lag of 5 s, so that of run 3 may be the end of the first copy. That of run 2 cannot be:
the samples began 17 s later, once the terminals had no backlog, so the cluster was slow too. The shared disk is a guess.
