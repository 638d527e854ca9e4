# A delete by prefix answered 200 with a count that lacked a transaction

Case: `delete_prefix_response_omits_undecided_deletes`. A model tester found it while testing the fixes of retention and the archive. Release 0.3.0 has it too.

**How it showed.** While the followers were paused, the response stated 1,000 deleted keys, and 1,500 were absent.

**Cause.** After some progress the request discarded every failure, also one with an unknown outcome.

**Fix.** Such a failure now fails the request. Every client then repeats it and marks its sum as a lower bound, so no field and no client changed.

**Test.** The case, and `TestDeletePrefixReportsNoCountAfterAnUndecidedTransaction`.

**Cost and limits.** A scan that times out after some progress fails the request too, although its count would be exact.
