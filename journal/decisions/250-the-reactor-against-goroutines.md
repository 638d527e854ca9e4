# 250. The reactor against goroutines

## Problem

Journal 109 found that the reactor alone saved only 5% of the CPU time, and that batching saved the rest. Its 1,240 lines are worth keeping only if goroutines with today's batching are worse.

## Method

The variant `goroutines` runs each task as a goroutine and leaves the sockets in the runtime's poller. It keeps the timerfd and the eventfd of direct reads, so only the scheduling differs.
On a shared host, `bench --local --tls --rate 30000 --keys 30000 --duration 5s` used 248 and 286 µs per handoff with the reactor, and 364 with goroutines. The reactor stays.
