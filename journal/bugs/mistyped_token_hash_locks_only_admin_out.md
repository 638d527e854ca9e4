# The only admin can replace its token by a hash that matches no token (open)

Case: `mistyped_token_hash_locks_only_admin_out`. A model developer wrote it for a known limit of [the guard in the node](http_request_locks_only_admin_out.md).

**Trigger.** The only admin sends PUT /v1/principals/admin with one credential, the hash of a new token in which one digit is wrong.

**How it shows.** The request committed, and both tokens got 401.

**Cause.** The node cannot tell whether anybody holds the token of a hash. The last request of `principal rotate` of every release has the same form.

**Fix.** None is built.
