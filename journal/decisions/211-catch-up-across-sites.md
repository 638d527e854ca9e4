# Catching up across sites

## Problem

A copy of files takes about 700 bytes per handoff, and the log about 420. On a link of 150 Mbit/s, a node that was behind the WAL never caught up: its rounds grew from 32 to 40 s.
The default WAL covered under three minutes at full rate. The peers retain snapshot deltas for less than that, so after ten minutes a node had to copy the whole store: three hours for 200 GB.

## Options

| Option | Why not, or why |
|---|---|
| Sending deltas without the values that the records hold | By estimate, the keys and links still add about 45 bytes per handoff to the records, which is more than the log. The receiver would also have to rebuild each table byte for byte. Not built |
| Rebuilding log entries from the ledger | The ledger has no refusals, which the request table needs. Not possible |
| A larger `wal_retention` | Under light load entries are small, so 32 GiB would need gigabytes of index in memory. It also ignores the free space |
| Keeping 20 minutes of log while a third of the free space suffices | It covers a reboot or a site's outage at any rate, with an index of a few million entries at most. Chosen |
| Holding the peers' WAL from the end of the present round, and changing to the log once rounds shrink by less than 30% | The files become a one-time cost, so any link that carries the log suffices. Chosen |
| Taking the records from one site and the deltas from another | The link between the two follower sites is idle. Chosen |
| Both nodes of a site copying at once | They would need 340 Mbit/s. One now waits for the other, and copies from it |

A source paces its responses by the round trip of small requests to the receiver, with the same window as the [log](210-relay-within-a-site.md#pacing). Pacing at the receiver would act through socket buffers of several megabytes.
The transport's own round trip has a sample every 200 ms, which is too slow to keep a queue at a few milliseconds.

## Wrong guesses and failed attempts

| Attempt | Result |
|---|---|
| Timing acknowledgements of entries for the window | They include the entry's own transmission, 1.4 ms for 26 kB on this link, and the follower's sync. On a loaded host, the log phase took 20 to 26 of 50 spare Mbit/s. Heartbeats have neither, and it took 36 to 42 |
| A fixed target delay | While the host's load average was 50 to 60, scheduling delays alone exceeded it, and a returning site gained 6 to 29 Mbit/s of 300 spare. The target now rises with the jitter, and a period has five samples instead of two |
| Growing the window by half whenever the queue was short | In a model of the link, the queue peaked at twice the round trip. The step is now half of what would reach the target |
| Trusting whatever was sent to a site peer | When both nodes of a site returned, each was sent its entries through the other, which had lost them. Both restarted every 25 ms and gained almost nothing. A peer now counts only with what it got directly |
| Suspecting a relay whenever it had more of the log than its follower | After a stall, its orders waited behind 500 ms of entries. The leader sent a second copy, each restart repeated it, and 2 of 150 simulated returns did not converge. An order now counts as in transit until the relay has what preceded it, and no old entry joins a long queue. None of 1,200 fails |
| Measuring the minimum round trip with the smallest window | One entry per round trip can exceed the spare bandwidth. The minimum was 14.4 ms instead of 10.4, and the queue twice its target. The window now closes for 150 ms in every 5 s |
| Trusting the transport's round trip just after a start | A model tester, on a host with a load average above 140, saw a node without labels copy at 1 to 4 MiB/s although its site peer was current. The likely cause is that one slow handshake made that peer remote. The fastest of several queries now counts too |
| Following the probes however noisy they are | On that host, a node alone in its site copied at under 3 MiB/s for two minutes, and did not become ready. Above 10 ms of jitter, a copy now gets at least four times the ledger's growth, and 8 MiB/s. That was tested in a model only |
| Keeping a relay's unsynced entries as they arrive | A duplicate discarded the later ones, and their orders failed. The relay now keeps what it has submitted to its WAL |

In one run, the other voters had dropped a delta before the slow copy reached it, so the node had to have its whole store confirmed afterwards. A lease protects files only on the source. That remains.
