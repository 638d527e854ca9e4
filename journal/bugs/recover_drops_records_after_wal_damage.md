# recover dropped intact entries after damage in a log

Case: `recover_drops_records_after_wal_damage`. Found by a model tester.

**How it showed.** One damaged byte in an early entry cost a later write and a revocation, with exit status 0.

**Cause.** `recover` used `wal.Open`, which keeps only the prefix before damage, and took the shortened log for the survivor's end.

**Fix.** `wal.OpenSalvage` reads every intact group without changing a file, also without a manifest. It sets aside the uncommitted entries that a lost group may have overwritten, and reports whether the end of the log is unknown. `recover` fills gaps from the chunks and the other logs, and needs `--accept-loss` for a gap or an unknown end that nothing covers. The newest delta also counts as evidence of later records.

**Wrong guess.** The first version missed a damaged salt in the first header of a segment; the randomized test found that.

**Test.** `backup/TestRecoverReadsALogBeyondItsDamage`, `wal/TestSalvageKeepsTheEntriesAfterDamage`, `wal/FuzzSalvage`, and the mutations `restore-source/log-end-not-checked` and `overwritten-entry-kept`.

**Cost.** A sole survivor whose last group is corrupt needs `--accept-loss`, although a power loss may merely have torn it. A last group whose final block is all zeros still counts as torn.

`tests/TestRecoverJoinsTheLedgerAndTheLogOfOneSurvivor` failed once after this fix, because `recover` succeeded with all records. The test assumed that a damaged log and damaged chunks
always hide a record, but the one record that the log lacked lay in the intact start of a chunk. The test now damages that record in the chunks too.
