# A deleted increment was reported as restorable

Case: `deleted_increment_reported_as_restorable`. Found by a model tester.

**How it showed.** The writer deleted an increment that was stored damaged, and for 30 s neither replaced it nor showed a lag.

**Cause.** The listing before the deletion had counted the object, and nothing lowered the archived version.

**Fix.** A failed verification lowers it, so the lag makes the writer upload again.

**Failed attempts and limits.** A node that lists an increment between its upload and its read-back counts it until the replacement, or until its own next inspection.

**Test.** `archive/TestIncrementThatIsStoredDamagedIsNotRestorable`. Mutation: `last-copy/count-a-deleted-increment`.

**Cost.** None.
