# A compacted header gave the reference of a lost entry

It had no script. A model found it by reading the [salvage](salvaged_outbox_forgets_last_reference.md).

**How it showed.** After the accepted loss of all pending entries of a compacted log, the status had the sequence of the header and the reference of the newest lost entry. A program that continued there skipped unsent entries, which had no result.

**Cause.** The header had the newest reference, also if its entry was pending.

**Fix.** A compaction and a salvage give the header the reference of the last acknowledged entry. Pending entries have their own, and a rewritten abandonment repeats it.

**Test.** `tests/TestConformanceOfOutboxReferenceAfterDamageToACompactedLog`, for both clients.

**Cost.** None for readers, which already take the reference of each later entry. A header that an earlier client wrote stays as it is until the next compaction.
