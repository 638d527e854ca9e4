# 492. Who sustains the retry storm

## Question

On separate machines with one generator and an attempt timeout of 300 ms, three of three runs fell to 5,000 to 19,000 handoffs a second and stayed there. Each timeout costs a TLS handshake. Do the nodes sustain that, or the generator?

## Runs

`experiments/slownode/measure.py` with `all 1000 --attempt-timeout=300ms` stops all five nodes for a second under 30,000 handoffs a second, so all 4,000 plain terminals time out together. Each row is one run on a 32 vCPU machine that other jobs kept busy.

| Generator's cores | Nodes' cores | Before the stop | 10 to 16 s after it | Retries |
|---|---|---|---|---|
| All | All | 29,685/s, p99 7.7 ms | 29,753/s, p99 4.8 ms. The connections had settled after 5 s | 20,612 |
| Three | All | 29,581/s, p99 5.9 ms | **15,123/s, without recovery** | 54,792 |
| 17, or three | Three each, shared with the other jobs | **2,400 to 2,800/s** | 5,200 to 8,100/s | 27,641 and 46,213 |

With `--driver client` and all cores, the Go client needed no retry after the same stop. Its worst interval had a p99 of 1.5 s, and the median interval of the next 10 s had 5.1 ms. The other shipped clients were not run.

## Conclusion

A generator that suffices for the calm load reproduces the storm and its rate, and the same nodes recover when only the generator has more cores. So the generator sustained it on the separate machines, as far as one machine can show. Nothing was changed.

The last row stays open. Those nodes were overloaded before the stop, by an unknown share of foreign work, and their goodput was far below that of a closed loop. Whether nodes with few cores sustain a storm needs an idle machine or separate generators.
