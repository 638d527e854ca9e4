# 207. Compression between sites

## Problem

A link of 150 Mbit/s carries one copy of the log at 30,000 handoffs a second with random values, but not with JSON events.

## Design

The sender compresses each fragment by itself with zstd's fastest level, so a repeated frame needs no history. It decides by measurement and needs no site label: the link must be distant or saturated, and a fragment must shrink by a tenth.
Entropy coding is on for blocks without matches too. Without it, text of few distinct letters and no repetitions stayed as it was. No other codec was measured.

The request lane is never compressed. It mixes all clients' requests, which is what an attack on compressed sizes needs, and its direction has spare bandwidth.

## Bytes

Bytes per commit from the leader's site to a site of two nodes, with packet headers, at 6,000 handoffs a second and 10 ms. Each is one run.

| Values | Without | With |
|---|---|---|
| 128 random bytes | 443 | 388 |
| JSON events of about 420 bytes | 1,051 | 390 |

Random values do not compress, but the keys and the fields around them do.

## Wrong guess

The first rule used the minimum round trip, which takes 5 to 10 s to follow a new delay, so a short run compressed nothing. Those runs are the column "Without". A link now counts as distant by its last second.
