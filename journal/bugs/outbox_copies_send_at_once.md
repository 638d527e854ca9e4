# Two copies of an outbox that sent at once as different principals both executed an entry (K10)

It had no script. A model found it by reading.

**How it showed.** Two principals sent one outbox ID concurrently, and did not get one commit and one conflict.

**Cause.** The search among principals was a read, so both copies could pass it.

**Fix.** The entry node first submits a claim: a request of the principal `(claim)` with the entry's ID and two contradictory conditions on a key that names the sender. The request table refuses the first one and answers any other content with a conflict. That is an existing replicated rule, so the earlier guess that this needs a new cluster version was wrong. Recent entries, which skip the search, are claimed too. Any writer could expire the claims of a client ID, so an expired claim only causes a search.

**Test.** `tests/TestOutboxEntryExecutesUnderOnePrincipal` with the mutation `outcomes/outbox-entry-is-not-claimed`, and `TestConformanceOfOutboxImages/*/first-principal-lost-the-key`.

**Cost.** In a cluster with principals, each batch of an outbox takes two rounds of replication, and twice the rows and outcomes in the request table. That was not measured. Other writes are unaffected. Two concurrent copies can each hold some claims of a batch, and then both stop. An entry node of an earlier release makes no claim.
