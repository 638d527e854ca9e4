# `restore` repeated a failed read for each record

Case: `restore_repeats_failed_read_for_each_record`. Found by a model tester.

**How it showed.** With a partly unreadable chunk and a tail with the same records, the command took 7.5 s per record.

**Cause.** Each frame was sought in the copies in a fixed order, and each read has retries.

**Fix.** A copy whose last read failed comes after all other copies and the logs. It is not excluded, since it alone may have the later records.

**Test.** `backup/TestFailedReadIsRepeatedOnlyForAFrameThatNothingElseSupplies`, and the mutation `restore-source/failed-read-repeated`.

**Cost.** None.
