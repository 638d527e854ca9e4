# `ledgerkv status` never printed a node's alarms

Case `status_omits_node_alarms` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

A rebuilt node that still copied its old chunks appeared as `ready`, although the documents tell the operator to wait until its alarm ends.

## Cause

The table ignored the field `alarms`.

## Fix

The state column lists every alarm.

## Test

`cli/TestStatusReportsWhatTheNodesKnow`. It failed before the fix, and passes with it.

## Cost

None.
