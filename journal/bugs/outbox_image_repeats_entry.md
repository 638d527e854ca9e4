# Images of an outbox executed an entry twice (K10)

It had no script. Journal 138 admitted it, and a model tester listed it as a bug.

**How it showed.** An image in the same directory executed its pending entries again after two restores, after one if it knew no ledger ID at the append, and under another principal.

**Cause.** The request table is keyed by principal and tagged client ID, and an image never learns those with which the original sent.

**Fix.** The entry node searches. `Ledger-Match-Tags` finds the entry under any ancestor's tag, and returns its outcome. `Ledger-Match-Principals` finds it under another principal, and the outbox stops with `outbox_copied`. That search reads one row per principal, so it is requested only for a backlog, for an entry over 10 s old, and after a change of principal.

**Left open then,** and since fixed for [expired entries](outbox_image_repeats_expired_entry.md) and [concurrent copies](outbox_copies_send_at_once.md). The first version also counted every expired number of another principal. Devices from one flushed image share a client ID, so it would have stopped them for entries that nobody sent. An expired number now counts only if the entry was appended under another principal or none. An image that sends as the previous principal therefore repeats an entry whose outcome under the new one has expired; the case `outbox_image_repeats_expired_entry` shows it. Two copies that send at the same moment can both pass the search, which only a replicated rule, and so a new cluster version, could prevent. Binding each entry to its credential was rejected, since every scanner with a backlog would stop at a change of credentials.

**Failed attempt.** Counting an expired number at all (`Ledger-Match-Principals: any`, chosen by the identity's field `principal`) stopped devices with principals of their own, and was [removed](outbox_image_stops_under_own_principal.md). An entry whose outcome under another principal has expired now repeats in both directions.

**Test.** `tests/TestConformanceOfOutboxImageAfterTwoRestores` and `TestConformanceOfOutboxImageUnderAnotherPrincipal`, for both clients.

**Cost.** Two request headers, which earlier nodes ignore, and the optional field `principal` of an entry's identity. Each batch in a restored ledger takes a linearizable read. With 4,000 principals on one loaded node, the search raised a request's median from about 9 to 14 ms, in three alternating runs of 30. A writer can learn whether another writer of the same key has used a request ID, and can stop an outbox that has changed its principal by deliberately expiring its numbers.
