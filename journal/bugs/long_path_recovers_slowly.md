# A cluster with a round trip above 500 ms recovers slowly (open)

Case: `long_path_recovers_slowly`. Found by a model tester ([360](../decisions/360-second-test-of-release-0.3.0.md)). No answer was wrong.

**Trigger.** The leader fails, and the minimum round trip between the nodes is 500 ms or more.

    ledgerkv bench --local --nodes 3 --sites 1+1+1 --link rtt=600ms --rate 500 --terminals 2000 --keys 5000 \
      --attempt-timeout 10s --duration 30s --fault leader-kill --fault-interval 15s

**Effect.** The p99 wait was 15.7, 17.3 and 11.5 s, against 6.9, 7.1 and 7.8 s with commit c0ba7793, and each run had a third election. The builds ran side by side on a busy host.
Without a fault, both had 1.3 s in one run. In the simulation with 200 writes a second, the backlog of a leader kill ends after 4.5 s instead of 2 s. At a round trip of 450 ms, both builds give equal results.

**Cause.** [Change A of 345](../decisions/345-commits-behind-a-shared-queue.md) takes such a minimum for a queue, and limits each link to its measured rate, from a window of 8 KiB. The links of a new leader have carried little, so they need several round trips to reach the load.
With a higher `minAmbiguousRoundTrip`, the simulation gives the earlier result.

**Possible fix,** not built: keep the default window for a link whose round trip has never been shorter.

**Test.** In the case, a new leader needed 7.1 round trips of 600 ms for a stream of 200 KB, against 2.1 round trips of 400 ms.
