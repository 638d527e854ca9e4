# A revoked principal reads later key names through delete by prefix (open)

Case: `revoked_principal_lists_keys_by_delete_prefix`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use by a hostile client. A principal with `read` and `write` sends the heads of `POST /v1/delete-prefix` requests, and is revoked. Others write new keys. Within the 30 s of the transfer timeout, it sends the bodies, with an old ID in `through`.

**Promise:** ACCESS-6 (docs/operations/security.md#what-revocation-guarantees): after a revocation has committed, no linearizable read succeeds on any node.

**Observed:** status 200, with a `next_start_after` that names a key written after the revocation. Each request discloses one name, and nothing is deleted. 4 of 4 runs failed. The control, which sends the heads after the revocation, got 401 in 3 of 3.

**Cause:** the route is a write, so internal/server/httpapi/dispatch.go:94 skips `ConfirmAuthorization`, and the leader is expected to check the principal. A page without due keys submits nothing, and returns before `attributeRequests` (internal/server/service/delete_prefix.go:95). The scan is authorized against the superseded principal.

**Elsewhere:** a sibling of journal/bugs/revoked_token_reads_with_delayed_body.md. By reading, a lagging member or a standby needs no delayed body, because a write also skips the check of the table's age (internal/server/service/authorize.go:53).

**Fix hint:** call `ConfirmAuthorization` after each scan of `deletePage`, before its page counts as progress.
