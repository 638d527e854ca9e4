# An outbox image with a new principal repeated an expired entry (K10)

Case: `outbox_image_repeats_expired_entry_as_new_principal`. Found by a model tester.

The original sent an addition and 1,024 more entries. The image sent it again as a new principal, and the counter reached 2.
The cause, fix, tests and cost are those of [the other direction](outbox_image_repeats_expired_entry.md).
