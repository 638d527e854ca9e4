# 250. The reactor against goroutines

## Problem

Journal 109 found that the reactor alone saved only 5% of the CPU time, and that batching saved the rest. Its 1,240 lines are worth keeping only if goroutines with today's batching are worse.

## Method

The variant `goroutines` runs each task as a goroutine and leaves the sockets in the runtime's poller. It keeps the timerfd and the eventfd of direct reads, so only the scheduling differs.
Both builds of commit c0fcda7e ran `bench --local --tls --keys 50000` three times on an otherwise idle 32 vCPU virtual machine, for 6 s at 30,000 handoffs a second and for 4 s in a closed loop.
Every run is listed. The host was oversubscribed at first, so only the runs with little steal time compare.

| Load | Build | CPU per handoff, µs | p50, ms | p99, ms | Handoffs/s | Steal time |
|---|---|---|---|---|---|---|
| 30,000/s | Reactor | 310, 277, **246** | 23.3, 3.63, **2.38** | 190, 11.5, **4.99** | | 24%, 3.7%, 0% |
| 30,000/s | Goroutines | 337, **331**, **345** | 9.47, **3.07**, **3.20** | 30.6, **8.38**, **6.56** | | 28%, 0.6%, 0.1% |
| Closed loop | Reactor | 126, 118, 128 | | | 128,700, 151,200, 142,500 | 2.2%, 0.1%, 0.4% |
| Closed loop | Goroutines | 145, 120, 126 | | | 112,700, 153,600, 147,100 | 13%, 0.2%, 0.1% |

Six further runs of the reactor, with the two settings of journal 252 that changed nothing, had at most 0.3% of steal time. They used 249 to 268 µs, with a p50 of 2.4 to 2.9 ms.

## Decision

The reactor stays. At the brief's rate it saves about 80 µs per handoff and 0.5 ms of p50. At saturation few threads sleep, and the two are equal.
