# A refused request commits after a promotion if its client already had the successor's tag

Case: `successor_tag_before_promotion_repeats_refused_request`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault, the loss of the cluster. A terminal is prepared with the tag that `standby init` prints. Its request is refused under a hold, which is then released. After `standby promote --accept-loss`, a delayed copy reaches the successor.

**Promise:** CORE-6 (`refused` never commits) and BACKUP-10 (docs/operations/backup.md#old-clients: a tag that "no old request can have").

**Observed:** the first attempt has the outcome `refused`, and its copy gets 200 (3 of 3 runs). The control, without the tag, passes.

**Cause:** ledger/client_tag.go:16 takes the tag as proof of a new request, but a standby's ledger ID is public from its creation.

**Elsewhere:** by the code, a principal's name with the tag, and `first_ledger`.

**Fix:** `standby init` registers the ledger ID, and the cluster answers 421 `not_submitted` to a request whose `client_id`, `first_ledger` or principal names it. Members learn the ID of a standby that 0.3.0 registered from its answers to their polls. Deriving the tag at the promotion was rejected, because the documented tag is a function of the ledger ID, which the certificates fix.

**Test:** `tests/TestToolsFollowASwitch`.

**Cost:** Two searches of a short string per write and standby.
