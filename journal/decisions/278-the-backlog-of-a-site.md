# 278. The backlog of a returning site

With a batch every 0.5 ms, a lagging follower got a small append, and its site peer a relay order, 2,000 times a second. Both also got commit offers that they could not use.
Old entries now leave once per 2 ms under load, and only a follower that has been sent an entry gets its offer.

**The gain is not established.** The one comparison fell into a time in which the host withheld 7 to 10% of the CPU time, and both runs were invalid. The estimate is the difference between batches of 0.5 and 2 ms in
[275](275-commit-offers.md): 34 bytes per commit. A later valid run reached 68% of the spare bandwidth, against 64% before all of these changes, with the link 98% full both times.

The rest goes to the answers for the site's terminals, which stay on remote nodes until their own are ready: 90 bytes per commit, or 21 of 56 Mbit/s. A lagging node could forward their writes, but its reads would wait, so it does not ask for them back.

## Ten minutes

The full rate needs a run of over 35 minutes on an idle machine, which was not available. This one ran on a host with a load average of 60 to 160:

    ledgerkv bench --local --tls --rate 500 --terminals 100 --keys 10000 --sites 2+2+1 --link rtt=10ms,jitter=1ms,mbit=6 --outage b --outage-start 20s --outage-duration 10m --duration 18m

The site returned 297,000 versions behind, and was 60,000 behind after 460 s, at 46% of the spare bandwidth. All checks passed. The catch-up had three elections and 224 refusals, whose cause was not examined. The log stayed within `wal_retention`, so this says nothing of the held WAL.

## Ideas

- A node could close the connection of a plain terminal whose handshake shows another site, at long intervals, so that displaced terminals return.
- A leader could omit the second copy of a reply once the entry node has acknowledged its entry.
- Pure TCP acknowledgements cost about 4 µs per handoff, since each peer connection carries data in one direction. One connection for both directions would save them. It was not tried.
