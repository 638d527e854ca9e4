# Leads on admission

Model testers reported these leads.

| Lead | State | Test |
|---|---|---|
| `/metrics` has no admission | It holds a lease of `metrics_responses`, and waits for no other resource | `httpapi/TestMetricsWaitOnlyForTheirOwnResource` |
| A scan that waits for a future `as_of` holds 30 MiB | Any wait for a version that the node lacks counts as a stalled transfer, and loses its memory to waiters | `tests/TestWaitForAFutureVersionLosesItsMemory` |
| Pooled stream arenas are not counted | A group reserves its retained buffers, or drops them | `httpapi/TestPooledGroupReservesItsRetainedBuffers` |
| Redo states are not counted | Each of four could take half of the indexes' memory. Their sum is now bounded by that memory | `history/TestRedoStatesShareOneLimit` |
| EMFILE gives clients 500 | It gives 503 | `httpapi/TestLackOfDescriptorsIsUnavailable` |
| A lack of descriptors during a flush ends the process | The supervisor [reopens the replica](file_lost_under_running_node.md) for that class of error. A node survived 50 s of writes while its open-file limit was repeatedly lowered to 3. The failures seen were in the WAL and the chunks, and none in a flush | `node/TestLackOfDescriptorsReopensTheReplica` |
