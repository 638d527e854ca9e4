# In a ledger without its earlier records, a retry executed again after its token had moved

Case: `idempotency_key_repeats_in_ledger_without_history`. Found by a model tester. Release 0.3.0 has it.

**How it showed.** After a restore with `--accept-missing-history` and a move of the token, the same bytes got 200 twice, and the counter was 2.

**Cause.** The principal's previous record was not in the ledger, and the node took that for a record without credentials.

**Fix.** That principal may have held any credential. A request with the key and content of one of its earlier requests does not execute. [444](../decisions/444-only-earlier-outcomes-follow-a-credential.md) has the options.

**Test.** The case.

**Cost.** The retry does not get its first outcome, but `timeout` with an unknown one, until the key is forgotten. So does an equal first attempt of another client.
