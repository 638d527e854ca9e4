# recover signed altered, unsigned records of a location

Case: `recover_keeps_altered_unsigned_record_of_location`. Found by a model tester.

**How it showed.** A `--history` backup was ahead of the survivor, and a value after its last checkpoint was altered with a valid checksum. `recover` exited 0 without a warning, and the new keys signed that value.

**Cause.** The merge took every record of a location, and the checkpoint authenticated only a prefix. A location's record also took precedence over the same ID in a survivor's log.

**Fix.** `recover` reads the records after the signed version again, and finds those that only a location supplies. It fails for them. `--include-unsigned` keeps them, as in `restore`,
unless a survivor's log has other content under the same ID. `--accept-loss` alone merges again with the location's unsigned tail treated as damage, so the survivors' records and all revocations stay.

**Test.** The case, three tests in `backup/recover_unsigned_test.go`, and two mutations.

**Rejected.** To omit the tail by default, as `restore` does, would lose acknowledged writes with exit status 0. To end the ledger at the first unconfirmed record would drop later records of a survivor's log.

**Cost.** A script needs one of the flags if a location is ahead of every survivor and ends under load. `--accept-loss` then replays twice.
Every location ends with a checkpoint record that nothing signs, so such a record is kept if its note verifies and its time is at most a minute ahead of the clock or the previous record. Its term, and its time within that bound, stay unauthenticated.
