# Before finalizing, a restored ledger refuses every write of a current client (open)

Case: `restored_ledger_refuses_current_clients_before_finalizing`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. A ledger that 0.2.0 restored is upgraded, and the finalize step is pending. The current binary runs `put`.

**Promise:** UPGRADE-1 and UPGRADE-5 (sessions work before finalizing). docs/operations/upgrading.md states the limit.

**Observed:** exit status 1 with `upgrade_required` (3 of 3 runs). Only an old client or the irreversible finalize step helps. The control, without the restore, passes.

**Cause:** internal/server/service/identity_version2.go:80 refuses every session in a restored ledger below cluster version 3.

**Elsewhere:** by the manual, imports, and chosen IDs with `first_ledger`.

**Fix hint:** accept a session whose `first_ledger` or label has this ledger's tag, or let the clients fall back to a tagged chosen ID.
