# A mistyped common name locked the only admin out

Case: `mistyped_common_name_locks_admin_out`. A lead, reproduced by a model developer.

**How it showed.** `principal rotate admin --common-name amdin` exited with status 0, and the token then got 401. After a second admin was added with that name, `revoke admin` and `update admin --drop-grants` had the same effect.

**Cause.** A common name or a pinned certificate counted as access, without evidence that anybody can authenticate with it.

**Fix.** `checkRemainingAdmin` precedes every command with which an admin ends its own access, and refuses it unless another admin has a token.
An admin with a certificate proves it by running the command itself.

**Test.** `cli/TestAdminKeepsAccessUnlessAnotherAdminHasAToken`, with the mutation `trust/common-name-counts-as-remaining-admin`. In `TestOnlyAdminKeepsItsOwnCredential`, the second admin now has a token.

**Cost.** The only admin needs two commands to move to an existing certificate. `revoke` sends one more read. The HTTP API has no such check, and no command can know that another admin's token was lost.
