# A catch-up waited for a dead source although it had nothing to lose

Case: `catch_up_waits_for_dead_source_of_records`. A model tester found it in the changes of [522](../decisions/522-keeping-and-leaving-a-source.md), before their release.

**How it showed.** A node had copied records for 25 s when its source was killed. The remaining peer needed it for a majority, and no write committed for 31 s.

**Cause.** The wait for a failed source equals the time of the downloads, and that time included the records, which a change of the source keeps.

**Fix.** Only snapshot files add to that time. See [523](../decisions/523-judging-a-source-by-its-progress.md).

**Test.** The case commits 6 s after the kill, as it did before 522. `TestRecordsAddNothingToTheWaitForASource` has a mutation.

**Cost and limits.** A copy of records alone changes its peer at each connection reset, and keeps its progress.
