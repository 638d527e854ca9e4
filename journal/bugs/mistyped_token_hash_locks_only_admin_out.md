# The only admin can replace its token by a hash that matches no token (open)

Case: `mistyped_token_hash_locks_only_admin_out`. A model developer wrote it for a known limit of [the guard in the node](http_request_locks_only_admin_out.md).

**Trigger.** The only admin sends PUT /v1/principals/admin with one credential, the hash of a new token in which one digit is wrong.

**How it shows.** The request committed, and both tokens got 401.

**Cause.** The node cannot tell whether anybody holds the token of a hash. The last request of `principal rotate` of every release has the same form.

**Attempt.** In a trial build, `KeepsAdminAccess` counted only a token that the principal had before the change. The case then passed: the request got 409, and the old token worked.
But `principal rotate admin --output-dir` of the only admin got 409 too, so the cases `rotation_through_proxy_deletes_new_token` and `rotation_locks_only_admin_out_of_rejoin` failed in their setup.
The released commands send the same request. The rule is also incomplete, since two requests can add a wrong hash and then drop the old token. It was not kept.

**What is left to try.** The request that drops the last proven credential must come with the new one, or carry the new token in a field that is not stored.
The command would do that, and the node would refuse the released commands' rotation of the only admin, with `--keep-current` as the remedy.
