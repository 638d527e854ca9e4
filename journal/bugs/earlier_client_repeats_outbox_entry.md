# Copies of an earlier client's outbox both executed an entry

Case `earlier_client_repeats_outbox_entry`. A model noted it as a limit of [claims](outbox_copies_send_at_once.md).

**How it showed.** An outbox of 0.2.0-dev and its image sent one addition to a current node as two principals, and the counter was 2.

**Cause.** A node claimed an entry only if a header asked for it.

**Fix.** Without a matching header, a node claims a group whose IDs all have the form that those clients generate. That form is stricter than the one that the header selects, since principals may share other IDs.

**Test.** `tests/TestEntryOfAnEarlierOutboxIsClaimed`, with the mutations `earlier-outbox-entry-is-not-claimed` and `expired-claim-stops-earlier-outbox`.

**Cost.** Each batch of such a client takes two commits, and its client IDs have twice the rows. An entry from a clock before November 2004 is not recognized.
[An expired claim](earlier_client_repeats_expired_outbox_entry.md) and [an earlier node](earlier_node_repeats_outbox_entry.md) remain open.
