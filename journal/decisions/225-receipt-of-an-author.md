# The receipt of an author

**Problem.** With the grants of docs/operations/security.md, a terminal has `write` but not `read` on `event/`, so it could not get the receipt of its own handoff. A model reviewer found this on release 0.2.0.

A record holds more than what its author sent. For each key it has the version of the previous write and, if the key had a value, an unsalted hash of the key, that version and that value.

| Option | Result |
|---|---|
| Any author gets its receipts | A principal with only `write` could overwrite a key and then test guesses of the old value offline. Rejected |
| Omit those fields from the receipt | They are part of the Merkle leaf, so this needs a new record format with a hash per write. Not built |
| The author needs no right on a key without an earlier write (chosen) | Covers the documented handoff. The author learns whether the key was new, since the answer differs. A terminal that deletes an old event, or overwrites one, still needs `read` on it |

The probe `Ledger-Principal: ?`, which release 0.2.0 logged as a refusal of access, was already exempt. The first version of the usage counters repeated that mistake, and counted the probe as a refusal of its principal.
