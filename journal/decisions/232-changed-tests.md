# 232. A second reading of the tests that changed after d586fbe4

**Problem.** The new transport, pacing and read path deleted or rewrote tests, and each replacement must be as strict as its predecessor. A model reader, which wrote none of those changes,
read the removed and changed lines of the tests, fault cases, case lists and mutations since d586fbe4, and of the simulator and its checker. It did not read the changes to benchmarks.
It ran only the tests that it restored or tried to restore, so the other verdicts come from the source and from the authors' reasons.

The verdicts are those of [the previous reading](186-changed-tests.md), with two more: **justified**, if the test is weaker for a reason that the reader accepts, and **regression**, if the product fails the earlier form.

| Changed tests | Replacement | Reason | Verdict |
|---|---|---|---|
| New fields and signatures, mutation anchors, tests that moved to `session` and `transfer`, optional features of the conformance suite | The same assertions. The Go and the Python client run every test | Refactoring | As strict |
| Order across reconnections, messages on dead streams, the minimum version before a data message | No loss and no repetition; no delivery before the peer's raise | Sessions resume | As strict |
| `TestBusyStreamDoesNotStayCongested`, the expiry of the round trip, the late Pong | Tests of `linkmeter`, and a late acknowledgement with the same 300 ms. CI now runs two cases that the deleted tests covered | One estimate per link | As strict |
| `TestBusyLeaderPacesLaggingFollower` | `TestReturningSiteTakesTheSpareBandwidth`, and a test of `fanout` | A window replaced the token bucket | As strict |
| Two `flapping_link_*` cases; the initial burst of `TestFormerLeaderDoesNotForwardBehindItsOldEntries`; the test of `skip-without-reading-the-archive` | Random values, more load, and slower links | The fault no longer occurred | As strict |
| Setups of `restarts_prevent_pruning` and `snapshot_upload_restarts_from_zero`; the clerk's receipt; the deleted head of a queue; the checker's refusals | The same or further checks | A race in a setup, and changed behavior | As strict |
| Polling tasks, `RWF_NOWAIT`, lookups in fingerprint blocks, `TestReplaceableLeaderKeepsProposingOnCongestedStreams`, the row "slow disk" of the saturation test, and four mutations | Tests of `diskread` and of resident fingerprints. `TestHeldProposalsDoNotHideSaturatedLinks` and the simulation of slow follower disks remain | The mechanisms are deleted | Obsolete |
| `distant_follower_without_samples_refuses_requests`, an open case that required status 200 throughout | Status 503 is allowed for two round trips | A sudden delay looks like a cut, which must be refused within 300 ms. The case was closed by this change and not by a fix. docs/internals/failure-detection.md states it | Limit |
| `TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger`: twice the held bytes and 1 MiB, and 8 requests per chunk | 4.6 times the held bytes and 14 requests per chunk, and an allowance for 8 more chunks | [The old limit held only through a bug](../bugs/first_survey_uses_outdated_declarations.md). A new mutation checks the limit | Justified |
| `auditWithArchive` passed `--require-signed` | Only declarations of held versions may be unsigned, and every client write must be signed | A member may declare just before it stops. That this caused the failures is presumed | Justified |
| `TestStreamsBetweenTwoSitesShareTheBandwidth` timed node 4 | It times the later of nodes 3 and 4, with the same limits | Their segments interleave | Justified |
| The draws of `chaos`; the production profile on three nodes | One write in five has a prefix condition; the profile has a hold rule | New features. The other conditions are a fifth rarer | Justified |
| The lists of public routes, of connection flags and of stages | Exceptions for signed routes, `standby` commands and the stage `lookup` | Only new items are exempt. The connection flags of `standby` have no test of their own | Justified |
| Ten mutations of read queries, forged chunks and scans of history. A new file with the same name replaced their file | The same ten in `mutations_verified_reads.go`. All are killed | None | Restored |
| The model of `TestScansAndMultiGetsMatchTheEarlierState` called `ContainsKey`, as the scanner does | A predicate of its own | None | Restored |
| Three tests that a lagging follower catches up when commits need it or the leader is idle | The same three. Their network delivers at once, so they show the catch-up and not the window | None | Restored |
| A saturated leader whose follower sends every 500 ms, which had become 100 ms | 500 ms | None | Restored |
| The row "pauses" of the saturation test: a follower that sends once a second causes no election | Once in 1.3 s | With 1 s the leader requests an election after 15 s. The monitor samples once a second, and misses the silence between samples. This cost a needless election | A regression, since fixed: the monitor checks in every round, and the row has 1 s again |
| The mutation `congestion/answer-waits-behind-entries` | None | Its code remains for peers of 0.2.0, and the mutation now survives, so its test no longer checks that code | Weaker |
| Four cases with stalled reads | Three make `io_submit` fail, and one evicts pages; all stall only the blocking read | `strace` cannot delay a completion. The reader found no test of a direct read that is submitted and never completes | Weaker |
| `TestResumedLookupReturnsAnEntrySinceItsStart` required over 100 resumed lookups | `TestLookupsReturnTheEntriesAtTheirStart` expects the exact entry, and has no minimum count | Without direct reads in the temporary directory, it skips the lookups that need the disk | Weaker |

No further reader has checked the restored tests.
