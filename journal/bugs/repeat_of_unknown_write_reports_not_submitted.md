# The repeat of a committed write with an unknown outcome is reported as `not_submitted` (open)

Case: `repeat_of_unknown_write_reports_not_submitted`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. A terminal's link fails after a node has committed its write, so the call ends as `unknown`. The program repeats it under its request ID, as the manual prescribes, while the link is still down.

**Promise:** CLIENT-2 ("a repeat learns the outcome") and P2. docs/reference/concepts.md:24: "A write that is `not_submitted` entered no log, so you can send it again or give up." client.md and python.md give the same advice. Only Go's comments limit it to "this call".

**Observed:** the Go client, the Python client and `add --session` all reported `not_submitted` for an addition that had committed, in 3 of 3 runs. The control, whose link returns first, reported the commit. A program that gives up misses a committed write, and one that sends it anew executes it twice. The loop in client/example_test.go:35 ends at this result.

**Cause:** client/write.go:92 and python/ledgerkv/_call.py:120 derive the outcome from this call's attempts alone, although a caller's ID with a session always names an earlier call. The second error also lacks `Transaction`.

**Elsewhere:** a repeat that omits the session gets `permission_denied` with `not_submitted` (seen). From reading: repeats through `txn`, under chosen IDs, and after a revocation. Java and TypeScript were not checked. `WaitForCommit` and the outboxes report `unknown` here.

**Fix hint:** report `unknown` for any failure but a refusal, if the caller supplied the request ID.
