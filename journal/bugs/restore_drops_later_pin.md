# restore --to gives a pinned certificate the rights of its common name again

Case: `restore_drops_later_pin`. Found by a model tester on release 0.3.0.

**Class:** security

**Trigger:** plain use. The principal `gates` accepts the common name `gates`. One certificate of that name is lost, so the admin pins it to a principal without grants, the only way to cut off one such certificate. Then `backup`, and `restore --to` a version before the pin.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "A discarded change of a principal is kept as far as it removed something ... The command lists them all"); docs/operations/security.md#credentials gives a pin the guarantees of revocation.

**Observed:** the certificate gets 403 before the restore. The restore exits 0 and names no principal. In the new cluster the certificate's write commits as `gates` (3 of 3 runs). The control, `principal revoke gates`, passes.

**Cause:** the merge intersected principals by name. A pin takes a certificate away from another principal's common name, which no record of that principal shows. Ending or moving a pin had the same effect.

**Fix:** In [the merge of discarded settings](../decisions/390-merge-of-discarded-settings.md), a certificate that loses its pin is pinned to a new principal without grants, with its pin key. That is omitted only if no other principal has a common name, and every holder had grants. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/pin-released`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** A record has only the certificate's hash, so the merge cannot tell whether its common name matches. In a cluster with common names, each pin that changed later leaves a principal, which the admin revokes before pinning that certificate again.
