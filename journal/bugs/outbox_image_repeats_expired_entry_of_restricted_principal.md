# An outbox image repeated an entry whose first principal had lost the key (K10)

Case: `outbox_image_repeats_expired_entry_of_restricted_principal`. Found by a model tester.

**How it showed.** The original sent an addition and 1,024 more entries, and its principal was then restricted to other keys. The image sent the addition as a new principal, and the counter reached 2.

**Cause.** The claim had expired, and the search among principals judged each by its current grants.

**Fix.** The search looks up every principal. If one has used the ID and cannot write the key now, the node reads the history of its grants, and counts it if any version could. An incomplete history counts too.

**Rejected.** Counting every principal would let a writer of other keys stop any outbox whose client ID it can read.

**Test.** `tests/TestOutboxEntryExecutesUnderOnePrincipal`, with the mutation `outcomes/entry-of-restricted-principal-repeats`.

**Cost.** The search also reads a row for each writer of other keys, which was not measured. After such a match, the entry waits while that history cannot be read, as on a relaying node or in an outage of the archive. A former writer of the key can stop an outbox on purpose, as a current one can.
