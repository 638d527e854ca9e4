# restore --to gives a pinned certificate the rights of its common name again (open)

Case: `restore_drops_later_pin`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. The principal `gates` accepts the common name `gates`. One certificate of that name is lost, so the admin pins it to a principal without grants, the only way to cut off one such certificate. Then `backup`, and `restore --to` a version before the pin.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "A discarded change of a principal is kept as far as it removed something ... The command lists them all"); docs/operations/security.md#credentials gives a pin the guarantees of revocation.

**Observed:** the certificate gets 403 before the restore. The restore exits 0 and names no principal. In the new cluster the certificate's write commits as `gates` (3 of 3 runs). The control, `principal revoke gates`, passes.

**Cause:** internal/replication/continuation/revocations.go:75 skips each principal that the kept state lacks, unless it was revoked. A pin removes rights from another principal's holder, which an intersection by name cannot see.

**Elsewhere:** a pin at the restored version that later moved to a new principal is released too (seen once; internal/model/access/intersect.go:19). By code reading, `recover` and a standby's promotion (internal/replication/standby/promotion.go:292) share the function, and `ListRecordWrites` writes no pin key.

**Fix hint:** keep each certificate that is pinned at the end of the source pinned, to a principal without grants if necessary, and list it.
