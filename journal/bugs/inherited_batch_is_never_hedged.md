# An unfinished outbox batch was never hedged

Case `inherited_batch_is_never_hedged`. Found by a model tester. It was a regression of the [division of an unfinished batch](context_deadline_never_divides_batch.md).

**How it showed.** After one crash, a Go program with a context deadline of 5 s sent an entry of 100 KB only to its slow preferred node, and timed out in every run.

**Cause.** A request above the link limit was not hedged, and failed over only after `AttemptTimeout`, for which the deadline left no time.
A running Go or Python client with a short timeout did the same whenever the node's penalty expired between calls.

**Fix.** If less than twice the attempt timeout remains, both clients hedge such a request after a random part of the remaining time.

**Options that lost.** Any fixed delay fails in every run on some link: an early hedge starves a shared uplink, and a late one leaves the other node too little time. Starting at another node fails if only the preferred one is fast.

**Test.** `tests/TestConformanceOfFailoverAboveTheLinkLimitWithAShortTimeout` for both clients.

**Cost.** With such a deadline, a request that needs over half of it on a shared link can now take several calls.
