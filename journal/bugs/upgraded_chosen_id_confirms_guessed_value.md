# After an upgrade, a writer confirmed guesses of another principal's values

Case: `upgraded_chosen_id_confirms_guessed_value`. Found by a model tester on release 0.3.0.

**How it showed.** With `"legacy_outbox": true` and the chosen ID `desk.7` of another principal, wrong guesses got 422 and the right one got the transaction ID.

**Cause.** Finalizing copies the outcomes of every ID that ends in an index into a session without a principal, and any caller could address that session.

**Fix.** The copy is replicated state and cannot change at cluster version 3. The entry node now accepts the statement only for a request ID that an outbox of 0.2.0 can have generated: a number of at least 2⁶⁰ or, for a clock before 2004, a number of at least 2²⁰ with an opening of 16 characters.

**Test.** `httpapi/TestChosenIDIsNoEntryOfAnEarlierOutbox`, mutation `guards/chosen-id-reads-legacy-session`.

**Cost.** An outbox of 0.2.0 whose clock was not past 1970-01-01 00:00:00.001 at an append gets 400 for that entry.

**A wrong guess.** Requiring the opening's form of the shipped clients would refuse a documented outbox whose ID is a UUID.

**What remains.** A writer who knows the exact ID and number of an entry from before the upgrade, or of a chosen ID of that form, can still confirm a guess of its content. A terminal with new credentials sends the same bytes and needs that answer. Telling them apart needs the session's owner at the leader's decision, and a `read` check there; that was not attempted. A node of 0.3.0 still accepts any ID.
