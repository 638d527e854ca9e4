# 511. Compressing once, and where it pays

## Problem

On five machines with round trips of 2 ms, the leader spent 12.6% of its CPU time on compressing each entry once per follower. That saved 12% of the bytes, on links that were not full.

## Options

| Option | Why not, or why |
|---|---|
| Only while a link is saturated | A link that needs compression would alternate between the two states, and a paced catch-up never counts as saturated. Not built |
| Only between labelled sites | Labels are optional, so a cluster without them would lose bandwidth. Not built |
| Sharing a result by the address of the entry | It is right only while no buffer is reused. Not built |
| Sharing it by content, among the last 32 fragments | A comparison costs far less than a compression, and no caller has to keep a rule. Chosen |
| On a link of 2 to 5 ms, requiring a quarter of a single entry until the link is saturated | Text is still compressed at once, and so is a catch-up. Chosen, with a memory of ten minutes |

An entry of 1 KiB or more now has frames of its own, behind that of its envelope. Release 0.3.0 reads them as any fragmented message.

## Figures

`BenchmarkEntryToFourPeers` sends an entry of 7,000 bytes that shrinks by an eighth, and includes the framing. The builds ran in turn on a busy host. Its data is synthetic, and the leader's profile was not taken again.

| Round trip | Before, µs | After, µs |
|---|---|---|
| 2 ms | 44.6, 44.5, 40.6 | 15.7, 17.5, 14.9 |
| 10 ms | 38.7, 45.2, 38.5 | 21.1, 26.6, 21.0 |

These ran side by side on a busy host, with `ledgerkv bench --local --tls --sites 2+2+1`. Bytes are per commit, to the site of one node.

| Link and load | Before | After |
|---|---|---|
| 10 ms, 150 Mbit/s, 30,000/s | 388 bytes | 391 bytes |
| 2 ms, 12.5 Mbit/s, 3,000/s | 389, 390, 388 bytes; p99 of 86, 82, 258 ms | 433, 441, 434 bytes; p99 of 88, 88, 78 ms |
| 2 ms, 10.5 Mbit/s, which needs the compression | 411, 384, 384 bytes; p99 of 178, 202, 305 ms | 403, 384, 395 bytes; p99 of 194, 126, 133 ms |

## Cost

A short link that is never saturated carries about 12% more bytes for random values. In the second row that raised its use from 79 to 86%. A short link that needs the saving forms one queue in ten minutes.
