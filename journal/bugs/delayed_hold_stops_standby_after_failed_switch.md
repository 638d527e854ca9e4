# A brief link cut during a switch stops the whole standby until an operator acts

Case: `delayed_hold_stops_standby_after_failed_switch`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. The link from `standby promote` to the standby drops packets for 4.5 s, from just after the fence. The switch fails and undoes itself.

**Promise:** STANDBY-8 (docs/operations/standby.md#promoting), and the command's report `Nothing was promoted, and no fence remains.`

**Observed:** after that report, all three standby nodes stopped following and serving. They still lacked a later write after 30 s. Their status says that a promotion has stopped them, and `standby cancel` releases them. The case's proxy models TCP's retransmission: 4 of 4 runs failed, and the control, which delivers the hold first, passed 2 of 2. With TLS and real packet drops, cuts of 4.5 s and 8 s failed alike, and after one of 2 s the switch completed.

**Cause:** the command abandons `hold` after 4 s, and sends `resume` on a new connection, which overtakes the retransmitted `hold`. Steps carry no attempt number, so internal/replication/standby/promotion.go:130 accepts the late one, even though its fence is lifted. internal/server/node/standby_backend.go:114 runs it although the caller has gone.

**Elsewhere:** by reading, a later `--accept-loss` without an archive loses everything since the hold. A late `resume` can remove a newer run's prepared state (promotion.go:148). This is the standby's counterpart of the delayed fence.

**Fix:** Each step has the ballot of [the decision among the nodes](../decisions/393-deciding-a-promotion.md), and `resume` closes it durably, so a node refuses the late `hold`. If `resume` reaches no node within its 20 s, the command says that a hold may remain.

**Test:** `succession/TestEveryInterleavingDecidesOnePromotion`.

**Cost:** That of the decision.
