# A principal with only `create` gets no receipt for its own event (open)

Case: `create_right_gets_no_receipt`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. A scanner has only `create` on `event/`. It puts a new key, and requests that transaction's receipt. It also requests `GET /v1/usage`.

**Promise:** ACCESS-3 (docs/reference/api.md#proofs): the author needs no right to read a key that it wrote for the first time, "such as a new event". USAGE-3 (docs/operations/usage.md) and docs/operations/security.md#rights: any principal with a grant sees its own row.

**Observed:** both get 403 `lacks the right read or write or audit or admin`, as do `ledgerkv receipt get` and `ledgerkv top`. A standby answers the same. 3 of 3 runs failed. The control, with `write` instead, passed 3 of 3.

**Cause:** `access.AllRights` omits `Create` (internal/model/access/rights.go:27). `OperationInspectCluster` adds it, but `OperationGetReceipt` (internal/server/service/operations.go:45) and `OperationInspectUsage` (internal/server/service/usage.go:17) do not.

**Elsewhere:** a matrix of 55 requests and nine kinds of callers showed no other such route.

**Fix hint:** define one constant for "any right", and use it in all three operations.
