# A known request ID of an outbox's form confirms a guessed value (open)

Case: `known_legacy_request_id_confirms_guessed_value`. Found by a model developer, as the rest of [the wider leak](upgraded_chosen_id_confirms_guessed_value.md).

**How it shows.** After an upgrade from 0.2.0, a writer without `read` knows the exact ID and time-based number of another principal's earlier request. Its wrong guesses of the content get 422, and the right one gets the transaction ID.

**Cause.** The outcomes of a 0.2.0 outbox are [shared by all principals](../decisions/352-the-owner-of-a-legacy-session.md), so that a terminal with new credentials repeats nothing. That terminal sends the same request as the right guess.

**Why it is open.** The entry node, where the wider leak was closed, does not know the session's owner. The leader could give any other principal without `read` one answer for all contents. A write-only terminal with new credentials would then stop. That was not attempted.
