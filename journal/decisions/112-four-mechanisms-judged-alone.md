# 112. Four mechanisms, each judged alone

Journal 108 has the conditions, all on a shared host. These runs used the plain handoff load and not the production profile, and each changed one thing.

| Mechanism | With | Without | Verdict |
|---|---|---|---|
| Huge-page advice, with the prefaulting that depends on it: CPU in µs | 250, 241, 239 | 253, 254, 254 | Kept |
| The same: p99 in ms | 8.9, 7.0, 7.6 | 6.6, 7.7, 9.6 | |
| Timer-slack threads: CPU in µs | 236, 242, 242, 281, 284 | 250, 241, 239, 288, 280 | Now the variant `timer-slack` |
| The same: p50 in ms | 2.6, 3.1, 2.9, 5.6, 6.0 | 3.2, 3.2, 3.1, 6.2, 4.9 | |
| Deferred forwarding: closed loop in tx/s | 103,000 | 98,300 | Kept |
| The same: CPU in µs | 110 | 117 | |
| One processor under light load: CPU in ms per handoff at 100 tx/s | 6.7, 7.7, 15.9 | 8.5, 7.5, 17.1 | Kept |

Huge pages save about 4% of the CPU time. An earlier pair, before prefaulting existed, gave 261 against 279 µs. `TestHeapIsAdvisedToUseHugePages` fails without the advice.

The timer slack shortened a sleep in each hand-over between goroutines, and the commit path no longer has those. Its p50 was still lower in four of five pairs, by 0.1 to 0.6 ms,
and higher by 1.1 ms in the fifth. That does not justify 24 permanent threads, but a quiet machine might show a small gain.

Deferred forwarding acts only under a backlog. One pair is weak evidence, but it agrees with the prices of journal 108, and `TestBacklogDefersSmallMessagesUntilTheSendInterval` covers the rule.

Switching `GOMAXPROCS` saved 21% and 7% in two pairs and nothing in the third. At 1,000 tx/s it made no difference. The same switch decides about huge pages
and prefaulting, so removing it would remove little code. `TestModeSelectsProcessorsAndHugePages` covers it.
