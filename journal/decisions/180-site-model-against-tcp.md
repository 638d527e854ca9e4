# The site model against real TCP

## Question

The proxies of `bench --sites` model a link above TCP. Where would a transport that is tuned on them be surprised by a real one?

## Method

    sudo go run ./experiments/sitetcp

The same flows cross a link of 150 Mbit/s with a round trip of 10 ms, 1 ms of jitter and a queue of 20 ms, for 9 s after 2 s of warm-up. The link is either a proxy, or three network namespaces:
a sender, a router with a `tbf` queue that drops, and a receiver. The kernel (7.3) has no netem, so a relay between two tap devices delays and drops frames. It shares no logic with the model.
`log` is 13 kB each millisecond (104 Mbit/s), `ping` is 100 bytes each 10 ms, and `bulk` sends without pause. Times are one-way, from the scheduled time.
The 32 vCPU machine was shared, at a load average of 20 to 45, so a p99 has a few milliseconds of noise. The table has the second of two runs, and the first in brackets where it differs much.

| Scenario | Figure | Proxy | CUBIC | BBR |
|---|---|---|---|---|
| Idle | ping p50 / p99, ms | 5.8 / 6.4 | 5.7 / 6.5 | 5.7 / 6.3 |
| One log | log p50 / p99, ms | 6.6 / 10.7 | 6.4 / 10.9 | 6.4 / 9.9 |
| Two logs | Mbit/s of each | 72 + 72 | 88 + 55 (94 + 49) | 65 + 75 (103 + 38) |
| | ping p50 / p99, ms | 26.5 / 29.0 | 23.1 / 26.1 | 21.6 / 24.0 |
| | MB written but not received, per flow | 4.7 | 0.8-1.2 | 1.8-2.0 (1.0-3.0) |
| Log beside bulk | Mbit/s of each | 72 + 71 | 94 + 49 | 56 + 78 |
| 0.1% loss | log Mbit/s; p50 / p99, ms | 104; 6.8 / 18.7 | **36**; unbounded | 104; 6.8 / 21.4 |
| 1% loss | the same | 104; 12.7 / 24.2 | **11**; unbounded | 104; 16.5 / 64.2 (12.2 / 23.4) |
| Stall of 100 ms that holds packets | log p99 / ping p99, ms | 99 / 81 | 101 / 93 | 108 / 98 |
| Stall of 100 ms that drops packets | the same | 99 / 80 | **291 / 262** | **311** / 106 |

## What it found in the model

At 1% loss, the first run gave the proxy's ping a p50 of 11.9 ms, against 5.8 and 6.1. A path without a limit remembered its last departure, so a lost segment of the log
held up every other connection of that link. Such a path now has no queue (`TestLossDelaysNoOtherStream`), and the p50 is 6.2.

## Differences that remain

Delay, total goodput (140 to 144 Mbit/s, once 134), the delay of a full queue and a stall that holds packets agree. The proxy is kinder in these ways:

1. **Loss costs no bandwidth beyond the retransmission.** That is BBR's behaviour. CUBIC, the usual default of Linux, cannot carry the log on one connection at 0.1% loss and 10 ms.
   A run with `loss=` therefore says nothing about CUBIC. A transport for such links must select BBR or use several connections.
2. **A stall loses nothing.** If a real one drops packets, the retransmission timeout of 200 ms makes it last about three times as long. `--stall 300ms` approximates that.
   The flows here have the kernel's default; the product lowers that timeout on Linux 6.15 and later.
3. **Busy connections share equally.** Real ones were as uneven as 103 to 38, in either direction.
4. **There is no slow start,** and acknowledgements take no bandwidth.

It is harsher in one: a sender's socket on loopback buffers 4 MB, where the real one held 1 to 3. The kernel's view of a proxied connection (`TCP_INFO`) is that of loopback,
so an estimator must use the peer's own acknowledgements to be judged here.

I added no congestion window. It would model one algorithm of two, and the targets have no loss.
