# A session read returned an older value than a refusal had shown

Case: `session_read_precedes_value_of_refusal`. Found by a model tester on release 0.3.0.

**How it showed:** A refusal showed "yard", and the next session read at a lagging node returned "ship". Behind a round-robin proxy, 220 of 3,191 session reads were older.

**Cause:** Each call advanced the token for its own successful result. No code did so for a refusal, and a deleted key has no ID in one.

**Fix:** The function that checks the ledger of a response also advances the token, for errors too. A refusal with failures has `read_at` ([decision 406](../decisions/406-session-token-of-a-refusal.md)).

**Test:** `TestConformanceOfTheSessionToken` runs every kind of response against all four clients. `TestRefusalNamesAnIDThatIncludesADeletion` covers the node.

**Cost:** One read of the store's position per refusal with failures. It was not timed.

**Limits and rejected fixes:** A node of 0.3.0 sends no `read_at`, so the token then includes the values that its refusal shows, but no deletion. A refusal without `failures` shows no state, and does not advance the token.
