# A rotation before a power loss locked the only admin out of `rejoin`

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/rotation_locks_only_admin_out_of_rejoin.py`.

**How it showed.** The rotation was the last entry of one log. `rejoin` refused the old token, and could not authenticate the new one.

**Cause.** A change that may be committed counted against the old credential, but not for the new one.

**Fix.** A waiting node that does not know a credential asks the voters for the logged changes of existing admins, at most once a second, and accepts the new credential for `/v1/rejoin` only. Records are now ordered by term and version, because a discarded entry can have the higher version. Accepting the old token was rejected: it may have been rotated because it was stolen.

**Tests.** `service/TestRejoinAcceptsTheCredentialOfALoggedRotation`.

**Cost.** While a node waits, requests with unknown credentials cause one read of each voter's unapplied log per second.
