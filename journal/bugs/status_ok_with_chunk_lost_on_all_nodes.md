# `fleet status` said `ok` while every node knew of a lost chunk

Case `status_ok_with_chunk_lost_on_all_nodes` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

With one sealed chunk deleted on all three nodes, reads got 503 and `ledgerkv_damaged_chunks` was 1, but the status had no alarm.

## Cause

The alarms of `/v1/status` omitted what the repair state knows.

## Fix

A node has an alarm for damaged or missing chunks, for damaged snapshot files, for invalid TLS files, and for pruned chunks without an archive. `damaged_chunk_count` is a new field; if it is positive on every ready node, the health is `alarm`, with exit status 1.

## Test

`cli/TestStatusReportsWhatTheNodesKnow`, and `tests/TestStatusFailsForAChunkThatEveryNodeLacks` and `tests/TestNodeHasAlarmsForLostSettings` on real processes. They failed before the fix, and pass with it. No test covers the alarm for snapshot files.

## Cost

A cluster is `degraded` during a repair, where it was `ok`.
