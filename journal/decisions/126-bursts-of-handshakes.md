# 126. Bursts of handshakes

Runs are single ones on a quiet 32 vCPU machine. Times are in ms.

## The storm

`bench --local --tls --keys 100000 --terminals 8000 --fault reconnect-half`, at 30,000 tx/s with two storms. The targets are 250 for the longest wait and 20 for the connected terminals.

| Handshake slots of a node | Of the generator | Longest wait | p99 of the connected terminals |
|---|---|---|---|
| 4, as kept | 15, as kept | 577; 383, 425 and 524 in earlier runs | 66; 70 and 83 |
| 2 | 15 | 481 | 64 |
| 4 | 8 | 679 | 46 |
| 2 | 8 | 716 | 55 |
| 1 | 5 | 1,032 | 31 |
| 4, each node on four cores of its own | 15, on 12 cores | 579 | 84 |

The longest wait follows the generator's slots and not the nodes'. Fewer slots move the cost from one group of terminals to the other, and meet neither target.
In a profile on a shared host, most of a handshake was the hybrid key exchange, on both sides ([87](87-reconnect-storms.md)).

A node no longer sends a TLS alert on a connection that its client has closed. That was about 80% of the cost of a close. It was not timed alone.

## The machine in a burst

A test program woke several threads on the idle machine, each with 8 ms of X25519 to compute. These are the times until all had finished.

| Threads | Free | Each pinned to its own virtual CPU |
|---|---|---|
| 1 | 8 to 14 | 7 to 9 |
| 8 | 17 to 25 | 12 to 16 |
| 16 | 18 to 30 | 17 to 25 |

So a short burst gets about a third of the cores that it asks for. **Wrong guess:** that the guest's scheduler alone stacks the threads. Pinning recovers only a part.

## The generator's collections

A timeline of the requests above 20 ms showed 400 to 1,800 of them at many collections of the generator, about every 5 s. A fault every 3 s leaves room for 900. Handshakes allocate much, so collections tended to follow faults,
and they also stopped the link proxies. With faults or neighbours, and 20 cores or more, the generator now holds an untouched allocation of 768 MiB. It uses up to 3.8 GiB more memory for that.

The neighbours' handshakes had no limit in the generator, and too few processors. With both corrected, and turns of 8 s in place of 4, the p99 beside 5,000 connecting watchers fell from 268 to 21.

## The oldest connection

The LIFO queues of [114](114-the-accept-queue.md) never served their oldest entry during a storm, and one health check waited for 70 s. After a second, the oldest entry now gets every second turn.
Giving it every turn would bring the collapse back for clients with a timeout of about a second. A model test bounds the wait; the storm of 114 was not repeated.
