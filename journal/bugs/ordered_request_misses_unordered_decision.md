# An ordered request ignores a decided request without `after` until the leader has applied it (open)

Case: `ordered_request_misses_unordered_decision`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. A session commits request 2 without `after`, and then request 1 arrives with `after` 0. Or it commits request 1 without `after`, the natural form of a first request, and then sends request 2 with `after` 1.

**Promise:** SESSION-4 (docs/reference/api.md#order).

**Observed:** request 1 commits after request 2 and overwrites its value, where `request_superseded` is promised. In the second sequence, request 2 gets `out_of_order` with `last_request_number` 0, although request 1 was reported committed. Both happen in every stream (60 of 60 pairs), and in 161 of 3,600 pairs whose second request followed the first one's 200. The case failed 3 of 3 runs. The control, with `after` 0 on the first request, passed 2 of 2.

**Cause:** internal/replication/sequencer/order.go:44. `setLastNumber` does nothing for an unordered request, because only `loadLastNumber` (line 21) sets `lastNumberKey`. The committed request table counts every decided number, but the speculative layer counts only ordered ones. The leader answers at the commit, before it applies, so the result depends on the apply lag.

**Elsewhere:** `pinKeys` in pinning.go pins that key for ordered requests only, which is right for readers. The shipped clients' streams order all their own IDs; a mix arises over HTTP.

**Fix hint:** record the highest number in the layer for every request that is not reserved. Or document that only ordered requests count, and make the table agree.
