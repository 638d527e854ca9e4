# A refused request commits after a promotion if its client already had the successor's tag (open)

Case: `successor_tag_before_promotion_repeats_refused_request`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault, the loss of the cluster. A terminal is prepared with the tag that `standby init` prints. Its request is refused under a hold, which is then released. After `standby promote --accept-loss`, a delayed copy reaches the successor.

**Promise:** CORE-6 (`refused` never commits) and BACKUP-10 (docs/operations/backup.md#old-clients: a tag that "no old request can have").

**Observed:** the first attempt has the outcome `refused`, and its copy gets 200 (3 of 3 runs). The control, without the tag, passes.

**Cause:** ledger/client_tag.go:16 takes the tag as proof of a new request, but a standby's ledger ID is public from its creation.

**Elsewhere:** by the code, a principal's name with the tag, and `first_ledger`.

**Fix hint:** have a cluster refuse the tags of its standbys, or derive the tag at the promotion.
