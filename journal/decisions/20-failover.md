# 20. Failover time

## The problem

With a leader fault every 3 s, each millisecond without commits delays 0.033% of all requests. A gap of 30 ms
is therefore already the 99th percentile. The baseline's median gap after SIGKILL was 74 ms, and its p99 101 ms.

All runs here are single runs of `ledgerkv bench --local --fault ...` at 30,000 tx/s on a 32 vCPU virtual machine
with a shared host, so differences of 10 ms are within the noise. The alternating comparison is in journal 19.

## Election timing

| Option | Result |
|---|---|
| Raft's own randomized ticks | Not built. The timeout must exceed the worst stall, and the random part doubles it; etcd's gap with 150 ms is 170-250 ms |
| Our own timer, with `ForgetLeader` and `Campaign` | Chosen. From a closed connection to a new leader known everywhere takes 2-3 ms in the logs |

Successors campaign in a fixed order. A follower keeps a vote request that arrives before its own timeout, and
answers it then; otherwise the first candidate would lose a round whenever it noticed first.

## The timeout learned from faults

The first version raised the timeout after any silence shorter than three timeouts, also when the leader was
deposed meanwhile. The guess was that such a leader had only been slow. `ledgerkv chaos` pauses nodes for 80-350 ms,
and each pause made the next one learnable: the timeout reached 1.2 s, and most faults caused no election at all.

A false election costs about 10 ms, and a long timeout costs its length at every real fault. So a silence of more
than 50 ms now counts as a fault and teaches nothing. Slow links and disks are covered by adding twice the commit
latency that the leader measures. The cost: a leader that often stalls for more than 150 ms is replaced each time.

## Where the time went after SIGKILL

I expected the closed connection to start an election within a millisecond. It came 30-50 ms after the signal,
often later than the heartbeat timeout. A system-wide profile of the dying process showed two causes.

**The kernel frees a process's memory before it closes its files.** That took about 0.2 ms per MiB of 4 KiB pages.

| Change | Median gap, or time from signal to close |
|---|---|
| Baseline | gap 54 ms (4 kills), 74 ms (20 kills, larger heap) |
| Huge pages for the Go heap | gap 41 ms |
| Also `MADV_COLLAPSE` on malloc's arenas, each second | gap 27 ms, but calm p99 9.7 ms against 5.9 ms. Dropped |
| Huge pages, default build, 64 MiB block cache | close after 34 and 40 ms; 150-170 MiB were still small pages |
| Huge pages, `CGO_ENABLED=0` | close after 14 ms, with a larger heap |

With cgo, Pebble's block cache comes from malloc, whose arenas grow in steps too small for a huge page. The default
block cache went from 1 GiB to 32 MiB for this reason; the page cache holds the same blocks. The other small pages
are heap that Go's scavenger released and then reused.

The first attempt advised one 2 GiB allocation. Once it overlapped used memory, the runtime cleared all of it, and the
node was 2 GiB resident. It is now 256 allocations of 4 MiB.

Rejected without building: a thread with its own descriptor table, a child that shares the address space, and a
watchdog process that holds the sockets. Each closes the connection whatever the memory size, but the first two need
raw clones beside the Go runtime, and the third doubles the process count.

**Sockets are closed from the highest descriptor down**, and 800 client sockets took 12-30 ms. In one log, the two
followers that had reconnected recently noticed at once, and the two with old, low descriptors only at their timeout,
28 ms later. A duplicate of each control socket now sits at the top of the table. All four notice within 1 ms.

## The descriptor table

When a node's 800 clients move, the others' descriptor tables double. In a threaded process that waits for an RCU grace
period, during which no `accept` or `open` returns. The client's author saw p99 fall from 205 and 47 ms to 15 ms in
one run of three with a table grown in advance. The server and the load generator now grow theirs at start. It was not
measured alone on the server.

## A connection that closes before the memory is freed

Huge pages only shorten the delay. Under load a node still had 120-138 MiB of small pages: 45 in malloc's arenas, 47-89 of heap that the
scavenger had split, and 27 of the executable. `CGO_ENABLED=0` removes the first part, which is why it was faster. A large cache would undo either.

Only the last thread to exit frees the memory; every other closes its descriptor table at once. **Wrong guess** above: that a thread with its own table
needs a raw clone. `close_range` with `CLOSE_RANGE_UNSHARE` on a locked thread is enough. That thread now holds one idle connection from each peer
(`internal/host/exit_linux.go`). If it happens to exit last, or the kernel lacks the call, the control stream closes as before.

| Isolated machine, 300,000 keys, one run each | Gaps, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| Control stream only | 13, 15, 15 | 8.6 | 24.1 |
| With the exit connection | 6, 6, 5 | 6.8 | 17.3 |

The killed node's own clients still wait until its memory is freed. A child process that shares the address space would help them too, but it would show as a second node in `ps`.

## Lateness no longer adds to the timeout

With the Go client, a pause or a cut cost 86-100 ms. The logs showed timeouts of 78-92 ms: 50 ms, plus twice a lateness of 12-19 ms that
50 ms already covers. The timeout is now the larger of five heartbeats, and one heartbeat plus three times the lateness. At the limit of 50 ms of lateness it is
10 ms longer than before. The next run with pauses had gaps of 64, 60 and 64 ms, and a p99 of 61 ms; journal 19 has the repeated runs.

## Two cores

With all five nodes confined to two vCPUs (`taskset -c 0,1`), 15 s at 3,000 tx/s had no election, with p50 4.9 ms and p99 114 ms. With the generator
on the same two vCPUs, 10 s at saturation had none either, at 9,148 tx/s. Each is one run.

## What is left

- A new leader's block cache is cold. Filters are in memory on every replica, so only reads of present keys pay.
- Under light load the heartbeat interval and the timeout grow (journal 34).
