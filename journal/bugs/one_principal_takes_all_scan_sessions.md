# One principal took all scan sessions

Case: `one_principal_takes_all_scan_sessions`. Found by a model tester.

**How it showed.** At 4,096 open files, all 40 scans of a second principal got 503.

**Cause.** A page took a session before its fair wait for a worker, and was refused if none was idle.

**Fix.** A page first acquires the admission resource `scan_sessions`, whose capacity is the number of sessions.

**Test.** `TestScanSessionsAreAdmitted`, with the mutation `admission/scan-sessions-are-not-counted`.

**Cost.** Concurrent pages of one session count separately.
