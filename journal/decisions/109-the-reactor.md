# 109. The reactor

Journal 108 has the conditions, all on a shared host. Go's scheduler took a quarter of a node's time. Each goroutine that becomes runnable wakes
a thread, which sleeps, steals the goroutine and wakes another.

## Options

| Option | CPU, µs | p50, ms | Verdict |
|---|---|---|---|
| Goroutines | 347 to 371 | 2.4 to 2.8 in the quieter runs | |
| The same with `GOMAXPROCS=2` | 238 | 4.5, and a p99 of 52 | Rejected. A sync and a flush take both processors |
| Coroutines on one worker, which parks in Go's poller; the Log and Prefetch stages stay goroutines | 261, 271, 273 | 3.6 to 4.6 | Replaced. The leader had 1.2 cores of work for that worker, and each event also woke a thread in Go's poller |
| Equal workers that block in epoll, and every stage a coroutine | 333 | 3.1 | Chosen, with the batching of journal 110 |
| An event-loop library with callbacks | | | Not built. It needs a second HTTP server, a TLS that does not block, and a second copy of the service's logic |
| io_uring for syncs | | | Not built. It moves the time to kernel threads, where `bench` would no longer count it |

A coroutine from `iter.Pull` switches without the scheduler, so fasthttp, crypto/tls and the service run unchanged. The simulator drives the replica as before.
The reactor also replaces the epoll instance that reported closed connections (journal 71).

**Wrong guess:** that removing the scheduler would be most of the gain. By itself the chosen design halved the system calls and cut futex calls from 3.8 to 0.4 per handoff,
but saved only 5% of the time. An idle worker now took every arrival at once, and so alone. The single worker had been cheap because it was late, which formed batches.
The reactor's value is that it can form them on purpose.

## Details that mattered

- `Detach` retires the worker and leaves the task on its thread. Any goroutine can therefore call it, and a watchdog covers a wait that nobody marked.
- A socket is duplicated, and the original is closed. Otherwise Go's poller would still wake a thread for it.
- A short read has emptied the socket, so the next read waits without a system call. Deadlines are integers, and a timer is reset only for an earlier one.
- The loop's timer is a timerfd. A runtime timer starts a goroutine and is up to 1 ms late.
- Raw system calls hide from the race detector that a read follows a write, which made it report races in tests. A race build uses package `syscall`.
- With one priority for the loop and the prefetches, the loop waited behind each burst of those.

## Left

The runtime's monitor takes the processor of a worker that has not yielded for 10 ms, even while that worker waits in epoll. With the failure detector's timer and
the leader's surplus workers, which exit and start again, the runtime still costs 17 µs per handoff.
