# The inventory parser dropped a row that resembled its header

Case `inventory_row_is_taken_for_header` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

The row `cluster-2,,credentials/2` vanished, so `fleet status` reported all clusters as ok while that one was down. `fleet finalize` also reported success for a copied row.

## Cause

Headings are compared by their letters only, and any row whose fields looked like headings was skipped as a repeated header.

## Fix

A field with a digit or a path separator is no heading, except for numbered endpoints. Only a repetition of the first header is skipped; another row that could be a header is an error that names the ambiguity. `fleet finalize` shares the check for copied rows with `fleet status`.

## Test

`fleet/TestRowThatResemblesTheHeaderIsACluster` and `cli/TestFleetFinalizeFailsForACopiedRow`. Both failed before the fix, and pass with it.

## Cost

An inventory that joins two files with different headers is refused. Before, the rows of the second were read with the columns of the first.
