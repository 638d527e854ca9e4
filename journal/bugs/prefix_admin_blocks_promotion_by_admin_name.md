# The admin of a prefix can block the promotion of the standby

Case: `prefix_admin_blocks_promotion_by_admin_name`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use by a hostile principal, then one ordinary fault. A principal with `admin` on `yard/` reads `successor_id` from the standby's `/v1/status`. It adds a principal named `admin@` and that ID's first eight digits. The cluster is lost, and the operator runs `standby promote --accept-loss`.

**Promise:** ACCESS-4 (docs/operations/security.md#rights): a prefix admin manages only principals within its prefix. STANDBY-5 (docs/operations/standby.md#promoting): a promotion needs the succession key and a majority of the standby.

**Observed:** the command fails with `0 of 1 standby nodes answered` and "cannot check the credential now". 3 of 3 runs failed. The control, with another name, passed 3 of 3. Beforehand, the node is ready, but `standby status` fails with 401. Copying the old admin's token into the standby's directory let the promotion succeed.

**Cause:** the standby's first admin has that predictable name (internal/admin/provision/certificates.go:217), which the followed ledger does not reserve. Any record of the name supersedes it (internal/model/access/table.go:70). The promotion reads each node's status with that credential (internal/admin/promotion/promote.go:214).

**Elsewhere:** by reading, a planned switch fails alike, and revoking the name makes the loss of that credential permanent.

**Fix:** Only an admin of every key may create a principal named `admin@` and eight hexadecimal digits. The steps before the decision need only the succession key. A random name was rejected, since it would not protect the standbys that exist. If the name was taken under 0.3.0, `standby status` fails with 401, and the standby must be created again.

**Test:** `tests/TestToolsFollowASwitch`.

**Cost:** None.
