# 276. The first commits after the loss of a site

## The held requests

After an election, the requests of about 80 ms wait on all nodes. The new leader proposed its share as one batch, and each follower forwarded its share as one message, ahead of its next acknowledgement.
On a link with 1.4 copies of the log, either takes over 20 ms. `TestSiteLiveness` failed for 2 of 400 seeds, and for 8 with [commit offers](275-commit-offers.md), with gaps of up to 121 ms.

[206](206-timeouts-from-link-estimates.md) had tried a small first batch alone, and it changed nothing, because its acknowledgement waited behind the forwarded requests. Both limits together work:
a follower forwards one request and waits for its reply, and the leader's batches start at 1 KiB and double. Neither needs the link's rate, which is unknown on a link that was idle.
None of 2,400 seeds fails, and the longest gap of the first 400 is 93 ms. The test now runs by default. The price is one more round trip for the remote requests that an election has held.

## Two copies that never ended

The gaps of 1.9 s in [205](205-peer-session.md) had the suspected cause, but it did not end after 10 s. While the links looked local, the leader sent two copies of the log into the second site.
Those saturated the link, and a minimum round trip does not expire on a saturated link. In 12 of 12 calm runs of 11 s, that link carried 630 bytes per commit instead of 390, and the site's p99 wait was 700 ms.
The loss of the leader or of its site then stopped commits for 2.0 to 3.9 s.

A minimum below 1 ms now ends after three consecutive samples that are distant and within a quarter of each other. My first version spared a link that may have a queue, and so changed nothing in exactly this case.
The rule can adopt a queue as the minimum only once, and the next short sample corrects it.

It also exposed that the leader's check for saturated links read the idle direct link of a follower whose entries go through a relay. It now reads the relay's.
And where all links were slow, each failure of a relay queued another copy of the uncommitted entries, over 100 s of them in the simulator. Those now wait for the link's budget.

## The benchmark's late delays

The next runs still had two faults. The minimum between two followers outlasted the change, so node 5 counted as a part of site b and got its entries through it, for a whole run at 40 ms. Two followers now share a site only if their current round trip is short too.
And the successor had to be 25% better by its current round trips, which jitter could prevent: the leader's site peer took over, and a second election followed 3 s later. Naming a successor costs no transfer, so it now needs only 2 ms.
Terminals that timed out in those first seconds also stayed in other sites, and spoiled the run. The benchmark's links now have their round trips from the start, as real ones do. Late delays remain covered in the simulator, and were not measured again on real processes.

On the idle machine, the loss of the leader then had a gap of 74 ms and that of its site 76 ms, against 99 and 137 before. Each is one run, and the changes were not timed apart.
