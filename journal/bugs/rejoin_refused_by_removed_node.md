# A removed node refused `rejoin` and advised `recover`

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/rejoin_refused_by_removed_node.py`.

**How it showed.** After a replacement and a power loss, runs of `rejoin` that asked the removed node exited 1, although four intact voters waited.

**Cause.** The node dials nobody, so every voter seemed unreachable to it.

**Fix.** A removed node answers 503, and the client tries a member. A voter that is cut off cannot tell that from a lost majority, so its refusal now advises asking another node first.

**Tests.** `tests/TestRemovedNodeAnswersNoRejoinRequest`.

**Cost.** None.
