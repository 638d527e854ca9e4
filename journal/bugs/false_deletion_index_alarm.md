# Short link cuts raised an alarm on a complete deletion index

Case: `tests/cases/09-disks/false_deletion_index_alarm.py`. A model tester found it on commit 1ef112a.

**Symptom.** Three failures within a minute of each other raised "the deletion index is incomplete".

**Cause.** No success ended a series of failures.

**Fix.** Each task has its own series, which its success ends. One series for all tasks would let the success of one hide the lasting failure of another.

**Tests.** `deletionindex/TestOnlyASuccessOfTheSameTaskEndsASeriesOfFailures`.

**Cost.** None.
