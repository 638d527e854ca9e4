# After a power loss, one machine that boots and dies stops the other four (open)

Case: `dead_holder_of_uncommitted_write_stops_majority`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** several faults. Five nodes lose power while the leader has an uncommitted write. All boot. The former leader answers the recovery queries, and dies before the election, which is a short window.

**Promise:** CORE-15 (writes continue while a majority is connected and not recovering) and STORE-5. docs/operations/rejoin.md lists the refusal.

**Observed:** four nodes with intact disks and every committed write accept no write for 45 s, and report "its log ends at term=3 index=11 and must reach term=3 index=12". A true `rejoin --confirm-no-disk-restored` refuses, and advises `recover` (3 of 3 runs). The control, without the last write, passes.

**Cause:** internal/replication/consensus/rejoin.go:136 stores the highest reported position, which is lowered only if all peers answer. internal/replication/rejoin/confirmation.go:69 refuses, although a confirmed majority that lacks an entry proves that it never committed.

**Elsewhere:** not run: a holder that is cut off after its answer.

**Fix hint:** let a confirmed majority lower a minimum vote position, if none of its nodes adopted it after a lost disk.
