# 123. The clients of a killed node

## Problem

With `--profile production --keys 3000000 --settle-timeout 20s --fault leader-kill`, the new leader was elected after 4 ms, and the p99 was 100 ms. Some of the killed node's terminals waited for their 300 ms timeout.
Runs are single ones on a quiet 32 vCPU machine unless they say otherwise. The benchmark marked each production run invalid, because the debt had not settled.

A temporary probe timed each failed attempt, each dial and each first answer. On a shared host, the first terminals saw their connection close 47 ms after the signal in three of four kills.
Linux frees the memory first ([20](20-failover.md)), and nodes of a long run had up to 1.1 GB in small pages. At the 0.2 ms per MiB of that journal, a node of 2 GiB in small pages would outlast the timeout.

## Options

| Option | Verdict |
|---|---|
| Hold the client sockets in the private table of the exit connections | Rejected. A socket closes with its last descriptor, and the workers need one |
| Make that thread exit last, so that it frees the memory | Rejected. Nothing orders the exits of killed threads |
| A watchdog process that shuts the sockets down | Rejected. Every connection would have to be passed to it |
| An idle process that shares the address space and waits for the end of a pipe | Chosen. It is five system calls in assembly |

Journal 20 rejected the last because it shows in `ps`. It now starts only with the busy mode, so an idle fleet has none. It exists for x86-64 only, because no other architecture could be tested.

## Results

| Run | First closes, ms after the signal | p99, ms |
|---|---|---|
| 100,000 keys, without the process | 9, 11, 13 | 12.5 |
| The same build with it | 9, 9, 9 | 9.0 |
| Production, with it and with other work on the store | 7 to 10 | 46 |
| The same under `perf`, slow between the kills too | 8 to 21 | 251 |
| Production, rebalancing 400 ms sooner, fewer handshake slots | 9 to 37 | 47 |

Its own gain on the production profile was not measured.

## What remains

For 60 to 160 ms after a kill, most requests take over 20 ms. In the first 150 ms the machine used 23 to 26 of its 32 virtual CPUs: 10 to 12 in the generator, which computes the terminals' handshakes, and 5 to 6 on the new leader.
That leader spent 38% of its time on lookups and 24% on handshakes. The machine is slow in such bursts ([126](126-bursts-of-handshakes.md)).
Keeping the successor's cache warm was not built, since it would double the reads of a disk that all five nodes share here.

A restarted node is ready about 1.4 s after its start, so the closes that return its terminals fell into the next kill: up to 1,232 dials in 150 ms, against 806 failed attempts. Readiness now means that a member has applied its entries, so the closes
start 100 ms after it, and not 500. The next run had up to 1,009 dials, and the same p99.
