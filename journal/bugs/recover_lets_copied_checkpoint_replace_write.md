# A copied checkpoint record replaced an acknowledged write in `recover`

- **Found by:** a model tester, with real processes.
- **Symptom:** a backup's last checkpoint record was appended again with the next version and a higher term. `recover` kept it without a flag, in place of a write that the survivors held.
- **Cause:** a checkpoint record with a valid note confirmed itself, but the note does not cover the record's ID.
- **Fix:** a record that excludes the continuation in the most up-to-date log is unconfirmed, whatever its kind.
- **Rejected:** refusing only a repeated note. Writes can lie between a checkpoint's version and its record, so a new note can be moved over them too.
- **Test:** `TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned`, and the case of this name.
- **Cost:** a genuine checkpoint record in that position needs `--include-unsigned` or `--accept-loss`.
