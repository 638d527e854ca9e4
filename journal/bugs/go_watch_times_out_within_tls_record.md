# On a slow link, a Go watch never receives a backlog

Case: `go_watch_times_out_within_tls_record`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use. TLS, and a downlink below about 5.4 kB/s, here 4 kB/s without a pause. The watch has 200 small transactions to catch up on.

**Promise:** CLIENT-7 and READ-10 (a slow watcher loses nothing). docs/internals/clients.md resumes a watch only "on an error or after 3 s of silence", and section 3 provides for such links: "even within one TLS record".

**Observed:** `ledgerkv watch` printed no event in 60 s and opened 16 connections, in 3 of 3 runs. A Python watch over an equal link delivered all 200. The control, at 12 kB/s, passed in 5 s. One event of 100 kB had the same effect, in 3 of 3 runs.

**Cause:** The limit of 3 s of silence applied above TLS, and so to a whole record of 16 KiB. The new test showed the same fault in Java and TypeScript.

**Fix:** Go measures silence below TLS. Java and TypeScript cannot, and double the limit after each silent connection, up to 24 s.

**Test:** `TestConformanceOfAWatchWithATLSRecordThatOutlastsItsSilenceLimit` and the case.

**Cost and limits:** On such a link, Java and TypeScript lose one to three connections first, and notice a paused node later. They need about 700 bytes a second.
