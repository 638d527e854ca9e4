# No flag made `recover` keep an archive's unsigned writes of a later term

- **Found by:** a model tester, with real processes. It was a regression against 1ef112a.
- **Symptom:** with the previous leader as the survivor, `--include-unsigned` failed with "the survivors' logs conflict", and named one node on both sides.
- **Cause:** `checkConflictsDecided` assumed that only a signature or another log could replace a log's records.
- **Fix:** the records that `--include-unsigned` keeps decide a conflict as signed ones do, because nodes write only committed records to a location. The output names the location as their source.
- **Test:** `TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned`, and the case of this name.
- **Cost:** none.
