# An outbox image repeated an entry that had expired under another principal (K10)

Case: `outbox_image_repeats_expired_entry`. Found by a model tester.

**How it showed.** The original sent an addition and 1,024 more entries as a new principal. The image sent it again as the previous one, and the counter reached 2.

**Cause.** The search among principals ignored expired numbers. An [earlier attempt](outbox_image_stops_under_own_principal.md) to count them stopped devices that shared a client ID.

**Fix.** [One process now appends all entries of a client ID](outbox_image_expires_new_entries.md). An expired number therefore shows that a copy has passed the entry, and the search counts it. The case reopens the outbox, so its entry no longer expires; the tests expire it explicitly.

**Test.** `tests/TestConformanceOfOutboxImages/*/expired-under-another-principal`, and `TestOutboxEntryExecutesUnderOnePrincipal` with the mutation `outcomes/expired-entry-of-another-principal-repeats`.

**Cost.** An unsent entry that an earlier client appended under an image's shared ID can stop with `outbox_copied`. The search skipped a principal that now writes only other keys, which was [fixed later](outbox_image_repeats_expired_entry_of_restricted_principal.md).
