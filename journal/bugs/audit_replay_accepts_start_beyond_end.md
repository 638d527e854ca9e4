# `audit replay --from` succeeded on a copy that ended long before that version

Case: `audit_replay_accepts_start_beyond_end`. A model tester found it while testing the fixes of retention and the archive. Release 0.3.0 has it too.

**How it showed.** `--from 99999` exited with status 0 on a backup of 300 versions.

**Cause.** The end of the source was compared only with `--to` and with the snapshot.

**Fix.** The replay fails unless the source has the predecessor of `--from`, like the other commands.

**Test.** The case, and `TestReplayFailsForAStartBeyondTheEnd`.

**Cost and limits.** None.
