# Through the HTTP API, the only admin can lock itself out (open)

Case: `http_request_locks_only_admin_out`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use with a typing mistake. The admin sends `PUT /v1/principals/admin` with a common name that nobody holds, or adds such an admin and sends `DELETE` for itself.

**Promise:** ACCESS-8 (the removal of the last admin gets 409). ACCESS-17 covers only the commands, and docs/operations/security.md states the limit.

**Observed:** both requests get 200, and the only token with the right `admin` then gets 401 (3 of 3 runs). The control, with the commands, passes.

**Cause:** the check is in the command line (internal/cli/operatorcmd/principal_issue.go:115). internal/server/service/principals.go:132 counts any credential as access.

**Elsewhere:** by the code, the Go client's `PutPrincipal` and `RevokePrincipal`, and an expired pin.

**Fix hint:** move the check into the service, with an explicit override.
