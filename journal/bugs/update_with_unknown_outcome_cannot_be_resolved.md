# The unknown outcome of an update could not be resolved

Case: `update_with_unknown_outcome_cannot_be_resolved`. Found by a model tester.

**How it showed.** Committing the writes under the error's request ID gave `request_conflict`, and a new call incremented twice.

**Cause.** The transaction and its conditions were internal to `Update` and `update_keys`.

**Fix.** An unknown outcome carries its transaction: `Error.Transaction` in Go, and `error.transaction` in Python.

**Test.** `tests/TestConformanceOfAnUpdateWithAnUnknownOutcome` for both clients.

**Cost.** The conformance protocol has the new operation `resolve`.
