# A read showed part of a transaction

Case: `tests/cases/01-store/read_shows_part_of_a_transaction.py`. A model tester found it with a history checker, on commit 1ef112a.

**Symptom.** With no fault, a multi-get returned one key of a transaction without the other, and an item whose ID was above `read_at`.

**Cause.** The apply stage adds a batch to the active memtable before it takes the store's mutex. A flush that ended meanwhile
published the memtable's new write count together with the previous position.

**Fix.** Only the apply goroutine publishes a position and a write count. A flush copies the published state, and drops its oldest memtable.
Every read of keys takes its count from that state: gets, multi-gets, scans, read snapshots, empty ranges and the leader's prefetch.
Outcomes and term rows change under the mutex, and were not affected.

**Test.** `store/TestFlushDoesNotPublishTheBatchThatIsBeingApplied` ends a flush between the two steps, and compares each kind of read with the model.
Its mutation is `local-fault/flush-publishes-active-writes`.

**Cost.** None.
