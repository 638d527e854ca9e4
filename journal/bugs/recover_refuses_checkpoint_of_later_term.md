# `recover` failed with every flag if an archived checkpoint record replaced a logged write

- **Found by:** a model tester, with real processes. It was a regression against 1ef112a.
- **Symptom:** the archive ended with a new leader's checkpoint record at the version of the survivor's uncommitted write. The log was reported to conflict with itself.
- **Cause:** the record [confirmed itself](recover_lets_copied_checkpoint_replace_write.md), so no flag omitted it, and it [decided no conflict](recover_refuses_unsigned_records_of_later_term.md).
- **Fix:** those two fixes. `--include-unsigned` keeps the checkpoint record, and `--accept-loss` alone keeps the write.
- **Test:** `TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned`, and the case of this name.
- **Cost:** this recovery needs one of the two flags.
