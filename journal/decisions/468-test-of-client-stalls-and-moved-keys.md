# The clients' progress (decisions 425 to 427) and the follow-up fixes 440, 441 and 444

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

Tested at commit 342a0072. Each find failed twice, and its control passed.

| Case | Class | Release 0.3.0 |
|---|---|---|
| `pinned_certificate_repeats_key_after_revocation` | wrong answer, no fault | Also executes twice, one retry earlier |
| `later_holder_of_common_name_shadows_pinned_key` | wrong answer, no fault | Passes |
| `later_refusal_of_former_holder_replaces_commit` | wrong answer | Passes |
| `clock_jump_repeats_key_of_moved_token` | wrong answer | Also executes twice |
| `hedges_fail_first_large_write_on_slow_link` | stall; decision 425 predicts it | Its client passes |
| `call_window_fails_burst_of_distant_client` | stall; the window is documented | Its client passes |

## What held (one run each)
- TypeScript and Java with TLS on three nodes, through 19 pauses and kills of one or two nodes: 17,639 additions with timeouts of 5 ms to 3 s, aborts, bursts, values up to 500 kB and `resolveWrite`. None executed twice, no `not_submitted` one committed, and each reported ID was right. Both watches delivered exactly the 12,098 commits in order.
- 203 streams with an Idempotency-Key, in 919 attempts on random nodes, through 111 moves of their token and 7 kills: each line executed once, in order, and kept its ID.
- Clock errors of ten years for 23 s (all ahead, all behind, two followers, leader and follower, staggered correction): every node committed within 1 s of the last correction.
- 120 anonymous connections with six kinds of request: probes and requests with a token waited 136 ms at most. This was a light flood of about 1,300 requests a second, a third of them with bodies of 3 to 4 kB.

A model of 115 random histories of pins and common names led to the first two finds.

## Changed tests (read, not run)
| Test | Verdict |
|---|---|
| `TestIteratorsGrowTheirPages`; the mutations of `isOldNode` and `later-rule-dropped` | As strict |
| `TestExhaustedAnonymousShareDelaysOnlyAnonymousConnections` | As strict for the new rule. It no longer exercises the shared limiter, which the next test does |
| `TestRequestsWithoutACredentialShareOneRate` | Looser by exactly the reserved rates: at least 217 ms, where it was 267 ms |
| `ordered_request_follows_higher_number_before_finalizing`, `TestUpgradeRepeatsNoEntryOfAnOutbox`, both import tests | Stricter |
| Removed mutation `order/former-holder-executes` | Slightly weaker: no mutation now shows that a lookup cannot execute when its key has expired in between |
| `delayed_fence_outlasts_cancellation` | As strict |
| `TestOnlyTheOperatorEndsARuleBeyondTheLimit`, `TestReplayWithoutEarlierChunks…` | Stricter. The former drops its check of the rule count, but checks each rule |
| `replacement_discards_old_disk_of_silent_voter` | As strict in trigger and verdict |
| Commit a56aa32e | Justified, with two small gaps. It requires `upgrade_required` of the first line only, and does not check that the refused request executed nothing. It also blanks `Outcome` when recording, so future fixtures will lack it; ignoring it only where a fixture has none would be stricter |

## Leads
- OkHttp logged "A connection ... was leaked" six times under the load with short timeouts. The cause and release 0.3.0 were not examined.
- During a jump of three days, a node that has not read a move answers the retry with 503, because its cutoff lies in an uncertain period of record times. By reading, that can recur 48 hours after any jump.
- A node can keep a wrong majority time for about 10 s after the clocks are corrected. The client port uses that time; client certificates were not tried.
- Not run: the Go and Python clients, candidates after a promotion (427), Java on a slow link, streams with certificates, assumed holders after a restore, and decisions 442 and 445. Decisions 428, 429 and 443 do not exist at this commit.
