# An import stopped for good at a refused addition

Case: `import_stops_at_refused_addition`. Found by a model tester.

**How it showed.** Every run of a 1,500-row file reported 9 finished rows, although 999 had committed, and rows 1,001 to 1,500 never executed.

**Cause.** `countResult` listed the refusal codes one by one and lacked those of counters. The node continues a stream after every refusal, and the import discarded those results.

**Fix.** The import counts by the outcome `refused`, whatever the code. Each spooled row has its traits (condition, addition, own request ID), and an expired row counts as committed only if it has none. `min` above `max` and a cluster at version 1 are found before the first row is sent. The traits are outside the hash, so client IDs are unchanged.

**Test.** `tests/TestImportContinuesAfterARefusedAddition`, with the mutations `outcomes/import-stops-at-addition` and `outcomes/import-skips-expired-addition`.

**Cost.** A rerun of more than 1,024 additions exits with status 3, since any addition can be refused. A file with an addition costs one more read.
