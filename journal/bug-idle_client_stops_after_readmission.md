# An idle client stopped after its terminal was readmitted under another name

Case `idle_client_stops_after_readmission`. Found by a model tester. It was a regression of [the binding of principals](bug-reassigned_certificate_duplicates_write.md) (5521bfd3).

**How it showed.** After a readmission or `principal add --pin-cert`, a client or an outbox with no call in progress got `unauthenticated` for its writes until it was recreated. A Go client lost its reads too.

**Cause.** A client kept its first principal's name in `Ledger-Principal`, even for request IDs that it had never sent.

**Fix.** Both clients bind request IDs to a name, instead of the whole client.

- A node's refusal names the new principal. The client takes that name once its active writes have ended, and the former name keeps every ID that may have been submitted. A write of which no attempt was submitted is sent again under the new name.
- An import keeps the name that it started with. Reads send none.
- An outbox sends the name in its batch record. It replaces a record that it wrote itself if none of the batch's requests was submitted. The log's format is unchanged.
- Two things would have made an idle client's first write possibly submitted. A refused call now waits for its hedged attempts, and a connection that has been idle for 100 ms is checked for a close by the server before its reuse.

Python also reported `not_submitted` while a hedged attempt was still connecting, and could send the write later. Such a call now has the outcome `unknown`, as in Go.

**Test.** `tests/TestConformanceOfATokenThatIsReassignedBetweenWrites` and `TestConformanceOfAHedgedWriteAfterAChangeOfPrincipal` failed for both clients before the fix. The mutations are `outcomes/principal-is-not-bound`, `principal-changes-during-write` and `submitted-batch-changes-principal`.

**Failed attempt.** An earlier design changed the name while writes were active. It needed ranges of numbers and a set of active IDs, and still stopped an outbox.

**Cost.** A client stores the highest request number of [each client ID](bug-many_client_ids_stop_writes_after_readmission.md).

**Limits.** If an attempt of the first write after the change gets no answer from a node, as on a connection that a NAT has dropped, the client cannot tell whether it preceded the change. That write has the outcome `unknown`, and an outbox stops with `principal_changed`. The same holds if a proxy replaces the body of the 401. Later writes of a client continue.
