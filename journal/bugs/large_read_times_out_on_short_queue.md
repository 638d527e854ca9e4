# A large read timed out on a slow link with a short queue

Case `large_read_times_out_on_short_queue`. A model saw it once while measuring [an earlier fix](compared_copies_time_out_large_read.md).

**How it showed.** At 40 kbit/s with a queue of five packets, a Python read that takes 17 s alone timed out after 30 s in 8 of 11 runs. `ledgerkv get` passed 5 of 5, but the Go client fails the tests below too.

**Cause.** Progress was counted in decrypted bytes. Beside other copies, one TLS record of 16 KiB took over 5 s, so the arriving copy timed out. No later copy completed its first full record.

**Fix.** Bytes on the socket restart the timeout of the copy with the most bytes. Only that copy counts them, so nodes that send very slowly cannot occupy all attempts.
That alone still failed 1 of 10 runs: a second copy took half of the link, timed out before it could be compared, and was replaced at once. Such a copy is now replaced after one attempt timeout.
Ten runs then took 20 to 24 s.

**Test.** `tests/TestConformanceOfATLSRecordThatOutlastsTheAttemptTimeout`, `client/TestCopyThatTimedOutBehindAnotherIsNotReplacedAtOnce` and its equivalent in python/tests.

**Cost.** If two nodes stall in the middle of a large response, the next attempt can start up to one attempt timeout later. Copies still take time, so a call's timeout needs a margin.
