# After an upgrade, a writer without `read` confirms guesses of another principal's values (open)

Case: `upgraded_chosen_id_confirms_guessed_value`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use by a hostile principal. On 0.2.0, a principal writes under a chosen ID that ends in a dot and one or two digits, such as `desk.7` or an IP address. The cluster is upgraded and finalized. Another principal with only `write` sends guesses under that request ID, with `"legacy_outbox": true` and `first_ledger`.

**Promise:** ACCESS-5 (docs/reference/api.md#request-ids): chosen IDs are scoped to the principal. ACCESS-2: no right implies `read`. Journal 150 rejects a shared key because it "would disclose A's content to a guess".

**Observed:** wrong guesses get 422, and the right one gets 200 with the other principal's transaction ID. No guess leaves a record. 5 of 5 runs failed. The control, with the first write after the upgrade, passed 3 of 3.

**Cause:** finalizing copies the outcomes of every such ID into a legacy session (internal/storage/requesttable/rekey.go:46), which "does no harm, since only a stated outbox entry reads it". But any caller may state that (internal/server/service/identity.go:78), and the session has no principal scope. Chosen IDs and their numbers are guessable.

**Elsewhere:** by reading, the same works for a real 0.2.0 outbox, whose ID and number appear in the history of any one key of its transaction.

**Fix hint:** copy and accept only openings and numbers of a 0.2.0 outbox's form. Require `read` before comparing content for a principal other than the session's owner.
