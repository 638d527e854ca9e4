# Through the HTTP API, the only admin could lock itself out

Case: `http_request_locks_only_admin_out`. Found by a model tester on release 0.3.0.

**How it showed.** A `PUT` with a mistyped common name, or a `DELETE` beside such an admin, left nobody who could administer the cluster.

**Cause.** The check was in the command.

**Fix.** [The node refuses a change](../decisions/412-guards-in-the-node.md) unless the request's credential stays an admin's, an admin has a token, or the request pins a valid self-signed certificate to an admin.

**Test.** `httpapi/TestNoChangeOfPrincipalsLocksTheAdminsOut`, mutation `guards/admin-locks-itself-out`.

**Cost.** An admin that moves to a common name needs two requests.

**What remains.** A request that replaces the last token by a wrong hash equals the last request of `principal rotate` of every release, so the node accepts it.
