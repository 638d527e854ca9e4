# A salvaged outbox forgot its last reference

Case: `salvaged_outbox_forgets_last_reference`. Found by a model tester of the [salvage](damaged_outbox_stays_closed_without_marker.md).

**How it showed.** After damage to the newest entry, the status had an empty reference, or that of the entry before. A program that continued its input there executed confirmed additions twice.

**Cause.** Only the entry's own record had its reference, and the placeholder of a lost entry reset it.

**Fix.** A batch repeats the reference of its last entry, and so do the abandonment and the acknowledgement of the newest entry. Salvage takes the reference of the highest sequence, and gives it to that entry's placeholder. A placeholder without one leaves it unchanged.

**Test.** `tests/TestConformanceOfOutboxReferenceAfterAcceptedDamage` for both clients.

**Cost.** A handoff writes its reference three times. Earlier clients ignore the field, and in their records it is missing, so the status then has the last intact reference.
