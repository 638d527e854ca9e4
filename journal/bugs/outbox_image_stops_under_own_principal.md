# Devices of one image stopped although each had its own principal

Case: `outbox_image_stops_under_own_principal`, which is also the test. Found by a model tester.

**How it showed.** Scanner B got `outbox_copied` for an entry that nobody had sent, after scanner A had sent 1,100. It was a regression of ae152bb.

**Cause.** `Ledger-Match-Principals: any` counted B's number as expired under A's principal, since the devices share a client ID.

**Fix.** That part of the earlier fix is undone: the value `any` and the identity's field `principal` are gone. An expired number cannot show whether the entry was sent.

**Cost.** As in 1ef112a, an image repeats an entry whose outcome under another principal has expired, now in both directions. The open case `outbox_image_repeats_expired_entry` shows one. `TestConformanceOfOutboxImageUnderAnotherPrincipal` lost its row for the other.
