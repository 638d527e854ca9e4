# recover dropped a whole log whose manifest was empty

Case: `recover_drops_log_without_manifest`. Found by a model tester, as a lead without a script.

**How it showed.** With an empty `wal/MANIFEST` and intact segments, `recover` exited 0 without an acknowledged write. The new case fails on 1ef112a.

**Cause.** `wal.Open` takes no entry from a log without a manifest.

**Fix.** `wal.OpenSalvage` reads every intact group without changing a file, also without a manifest. It sets aside the uncommitted entries that a lost group may have overwritten, and reports whether the end of the log is unknown. `recover` fills gaps from the chunks and the other logs, and needs `--accept-loss` for a gap or an unknown end that nothing covers. The newest delta also counts as evidence of later records. Without a manifest, each segment's salt comes from its first header.

**Test.** `backup/TestRecoverReadsALogBeyondItsDamage`, `wal/TestSalvageKeepsTheEntriesAfterDamage`, `wal/FuzzSalvage`, and the mutations `restore-source/log-end-not-checked` and `overwritten-entry-kept`.

**Cost.** A sole survivor whose last group is corrupt needs `--accept-loss`, although a power loss may merely have torn it. A last group whose final block is all zeros still counts as torn.
