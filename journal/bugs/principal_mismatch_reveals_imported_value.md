# The refusal of a principal's name disclosed an imported value

Case `principal_mismatch_reveals_imported_value`. Found by a model tester. No release had this bug.

**How it showed.** A certificate that was always pinned to a reader had the common name of another principal. It sent writes with that name in `Ledger-Principal` and guessed import IDs. Only the right guess got the outcome `unknown`.

**Cause.** Since 8968c00f, a node looked the request IDs up under any principal that had held one of the caller's credentials, even one that was never effective. It checked no right.

**Fix.** That commit was [undone](idle_client_stops_after_readmission.md#the-attempt-that-was-undone).

**Test.** The case, which CI requires.

**Cost.** An idle client stops after a readmission again.
