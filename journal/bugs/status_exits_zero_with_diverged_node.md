# A node that had proven its divergence gave `status` exit 0

Case `status_exits_zero_with_diverged_node` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

Node 3 stopped serving with "replica differs from the cluster". `status` said that two ledgers agree and exited with 0, and `fleet status` said `degraded`.

## Cause

A diverged node closes its replica, so it has no root to compare, and counted as merely not ready.

## Fix

`/v1/status` has the field `diverged`, which gives the health `diverged` and exit status 1. The gauge `ledgerkv_diverged` raises the alert `LedgerkvNodeDiverged`.

## Test

`cli/TestStatusReportsWhatTheNodesKnow`, and `tests/TestStatusFailsForADivergedNode` on real processes. Both failed before the fix, and pass with it.

## Cost

A new field and metric. Nodes of earlier builds do not report it.
