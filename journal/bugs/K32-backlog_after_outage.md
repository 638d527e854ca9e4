# The backlog after an outage

K32, from [18](../decisions/18-promise-check.md), [89](../decisions/89-the-full-size.md) and [113](../decisions/113-promise-check-at-full-rate.md). A model developer reproduced both parts with three nodes of two processors each, on a host with
32 cores and a load average of 120 to 210. **Nothing was changed:** commits never stopped once a leader was elected, and every backlog ended by itself.

## Retries and reconnects

4,000 terminals used TLS, and all nodes were killed and restarted. One run each:

| Driver | Offered tx/s | Commit gap, s | Backlog after it, s | Longest wait, s |
|---|---|---|---|---|
| Plain | 3,000 | 3.7 | About 8 | 11.4 |
| Plain | 8,000 | 3.6 | About 10 | 11.8 |
| Go client | 6,000 | 10.7 | About 17 | 26.1 |

Commits were below the offered rate for the first 2 to 4 s, and then reached two to three times that rate. A connected writer waited for at most 0.5 s. The probable cause of the slow start is the
[handshakes](../decisions/87-reconnect-storms.md); it was not profiled. A cluster with no spare CPU, as in [114](../decisions/114-the-accept-queue.md), was not tried.

## Slow disks

Each node had its own ext4 image, limited to 60 reads and 60 writes per second. 1,000 terminals offered 1,000 tx/s over 300,000 uniform keys. The nodes were killed, and the images were mounted again, which empties their page cache.

In two runs, a leader was elected 4 s later. Three writers of a cached key, with a timeout of 5 s, then saw gaps of up to 5.7 s in one run, and got no answer for 9 s in the other. That matches the gaps of 5 to 17 s in the earlier records, which are also those between one client's answers.

The second run polled the committed version ten times a second, and it never stood still for 0.5 s after the first commit. It rose by about 50 a second, while the leader's disk served 60 reads of 4 KiB.
The rate grew with the cache, passed the offered one after about 19 s, and the backlog had ended after 26 s. So the leader commits at the rate of its disk.

**What remains.** By reading, a write that needs no disk read still waits for a prefetch slot, and for the other requests of its forwarded message. Evaluating each submission as soon as its own reads end would shorten that wait, but not the backlog.
Each node also read up to 5 MiB/s sequentially for 30 s or more. A disk with one limit for reads and writes, where that competes with the syncs, was not tried.
