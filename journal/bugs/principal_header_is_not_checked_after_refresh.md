# A lagging follower executed a write as another principal than the header named

Case: `principal_header_is_not_checked_after_refresh`. Found by a model tester.

**How it showed.** A certificate's name moved from `gate-old` to `gate-new`. A follower that was 200 ms behind executed an addition with `Ledger-Principal: gate-old` as `gate-new`.

**Cause.** The HTTP layer compared the header once, with the node's stale table. The service replaced the principal afterwards, when the leader refused the old one.
The same comparison gave a wrong 401 to a request that named `gate-new`.

**Fix.** The call holds the expected name, and the one function that replaces its principal compares them. A node catches up before it reports a mismatch.

**Test.** `TestWriteExecutesOnlyAsTheRequiredPrincipal`, with the mutation `principal/expected-name-not-rechecked`.

**Cost.** A mismatch takes a round trip to the leader, and gets 503 in place of 401 on a node that reaches none.
