# 124. Shedding a starved node's clients

This continues [98](98-slow-nodes.md). Runs are `bench --local --tls --keys 100000` at 30,000 tx/s with three or four faults, once each, on a quiet 32 vCPU machine. Times are in ms.

## Problem

A throttled follower spent two thirds of its CPU time on reading requests, refusing them and closing their connections. Its 800 terminals needed over 300 ms to leave.

| Build | `follower-throttle`, p99 | `leader-throttle`, p99 |
|---|---|---|
| Refusals only | 148 | 313 |
| A goroutine closes the idle connections, and held requests get 503. The two changes of detection below | 76 | 93 |
| The loop half-closes every connection whose current or last request is a small write, and closes it a second later. Chosen | 8.4 | 136 |

**Wrong guess:** that idle connections were the problem. Each close woke a task, and the refusals of the others waited behind those. A half-close wakes nothing on the node.
The last row also has the generator's rarer collections ([126](126-bursts-of-handshakes.md)).

The price is that a write in flight gets no answer, as after a crash. A node with fewer than 64 such connections therefore still answers each request.

## Detection

Every stalled window used to count as noise of the host, and each delayed the next detection by 20 ms for seconds. Now only windows with little CPU time count, which excludes collections.
A leader's own starvation also raised the commit latency, below which delays are ignored. That threshold is now fixed during a run of stalls. Neither change was measured alone.

## The leader misses the target

A leader noticed after 66 to 177 ms, and all requests wait meanwhile. A p99 of 20 allows about 40 ms including the election, and three periods of the throttle already take 30.
A saturated leader also has fewer and longer rounds, which are its samples.

| Option | Verdict |
|---|---|
| Count a long window as several | Not built. Two stalls of a host in a row would then depose a leader |
| The followers judge the gaps between the leader's messages | Not built. They cannot tell a throttle from jitter of the network |

Both would trade needless elections for a target that they would probably still miss.
