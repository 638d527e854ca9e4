# transfer-leader without an ID moved the leadership twice (K15)

Case: `transfer_leader_is_repeated`. Found by a model tester.

**How it showed.** After a lost response, the leaders were 1, 2 and 3, with exit status 0.

**Cause.** The client retried and hedged the request like the idempotent changes of members.

**Fix.** Without an ID, the call does not hedge, and ends with the outcome `unknown` at the first attempt that may have been submitted. A read of the members precedes it, which fails over to a working node. Choosing the successor in the client was rejected, since only the leader knows which voter is live and furthest ahead.

**Test.** `client/TestTransferToAnyVoterIsSubmittedOnce`, with the mutation `outcomes/transfer-is-repeated`.

**Cost.** One more read. The operator checks the leader after a lost response.
