# A flush that hung raised no alarm

Case: `tests/cases/09-disks/hung_flush_raises_no_alarm.py`. A model tester found it on commit 1ef112a.

**Symptom.** Writes stopped on all nodes, and nothing named the flush.

**Cause.** Nothing measured a task of a stage.

**Fix.** The status has an alarm while a flush, a writeback or a trim of the WAL has run for over 30 s.

**Tests.** `node/TestFlushThatHangsRaisesAnAlarm`.

**Cost.** None.
