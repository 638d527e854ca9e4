# Terminals that never reconnected

## Problem

In [the full-size run](89-the-full-size.md), one 8-core node served 4,000 plain terminals over TLS, near the limit of its CPU. In a run of 23f3d62, about a third of the
terminals got no answer for over a minute, while the node committed 19,000 tx/s for the others. TLS handshakes took 14% of its CPU, long after the start.

A pause of the node for 400 ms reproduces this, because every waiting terminal then times out and dials again. `ss -ltn` showed about 2,200 connections in the kernel's accept queue, and
the node accepted about 8,000 a second. So each waited for 275 ms of its 300 ms timeout, received a handshake, and was closed and dialed again. The
[adaptive LIFO queue of handshakes](87-reconnect-storms.md) could not help, since the wait was in a FIFO queue before it.

## Options

One run each, at 30,000 tx/s, sampled every second for 16 s after the pause.

| Build | Kernel's queue | New connections per second | Committed per second |
|---|---|---|---|
| 2825171 | 1,700 to 4,100 | 6,500 to 8,800 throughout | 13,221 |
| Eight goroutines that each accept and register | 1,200 to 4,100 | 5,000 to 8,400 throughout | 15,272 |
| One goroutine that only accepts, into an adaptive LIFO queue (chosen, 37e238c) | 0 to 21 | 6,768, falling to 3 after 9 s | 25,471 |

**Wrong guess:** that the single accepting goroutine lacked processors. Eight gained nothing, probably because registering a socket takes the poller's write lock. That was not profiled.

Closing a connection that has waited for 100 ms was rejected unbuilt: it would also reset the clients of a node that was merely paused.

The queued connections count towards the node's connection limit, so the queue takes no descriptor from the store.

## What remains

The node still needs seconds for 4,000 handshakes when commits already take all of its CPU, and another burst of timeouts began in the last two samples.

After a restart, the next run seemed to show the same fault. This time the node was 60% idle and saw a few connections a second. The generator had 14,189 of its 16,384 ports in TIME_WAIT, and
its machine spent 89% of its time in the kernel. With `tcp_tw_reuse=1` and `tcp_max_tw_buckets=1000` there, all terminals returned.

LIFO has a cost. While a storm lasts, a connection at the bottom of the queue is not served. After a restart at 30,000 tx/s, one `curl` of `/readyz` got no answer within its timeout of 70 s, probably for
that reason, although commits had resumed after 3 s. A client or a health check needs a short timeout and a retry.
