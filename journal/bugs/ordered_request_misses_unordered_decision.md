# An ordered request ignored a decided request without `after`

Case: `ordered_request_misses_unordered_decision`. Found by a model tester on release 0.3.0.

**How it showed.** Request 1 with `after` 0 committed after request 2 and overwrote it, and request 2 with `after` 1 got `out_of_order` although request 1 had committed. Every stream showed it, and 161 of 3,600 sequential pairs.

**Cause.** The committed request table counts every number, but the speculative layer counted only ordered ones. The answer therefore depended on how far the leader had applied. A retired request ignored the layer altogether.

**Fix.** The layer holds the highest number of every client that has a request ID of its own, and a retired request consults the layer too.

**Test.** `sequencer/TestOrderMatchesSerialExecution`.

**Cost.** About 0.1 µs of the leader's loop per request; see [400](../decisions/400-order-is-decided-in-one-place.md).
