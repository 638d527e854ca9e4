# Outbox entries executed out of order after `outbox_copied`

Case `copied_entry_reorders_later_outbox_entries`. Found by a model tester. A regression of the search for other principals' requests, and of the claims.

**How it showed.** An image of an outbox sent a copied entry and 20 writes of one key over a slow link. After the copied entry was abandoned, the ledger had the order 3 to 20, 1, 2.
If both copies had the later entries, the stopped copy executed some of them ahead of the other, which then stopped too. Both clients were affected.

**Cause.** A conflict with another principal withheld the rest of its group, but `request_conflict` does not stop a stream. The node divides a slow batch into groups, so the later groups executed.

**Fix.** A line that the matching withholds stops the stream, and every later line gets `unavailable`. The change is in the entry node only, so it also applies to clients of 0.2.0-dev.
A conflict that the leader decides withholds no other line, so the stream still continues after it.

**Test.** `tests/TestConformanceOfTheOrderAfterACopiedEntry`, with own and with shared entries, and the mutation `stream-continues-after-copied-entry`.

**Wrong guess.** The first version of that test used counters, and passed without the fix: a client ends its stream at the first `add`.
