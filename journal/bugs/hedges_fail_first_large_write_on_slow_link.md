# A client's first large write times out on a slow uplink because of its own hedges

Case: `hedges_fail_first_large_write_on_slow_link`. Found by a model tester. It is a regression of [425](../decisions/425-progress-of-attempts.md), and release 0.3.0 passes.

**Class:** node or client stall

**Trigger:** plain use. A new TypeScript client with three endpoints writes 70 kB over 20 kB/s.

**Promise:** TS-2, and JAVA-2 for the same code in Java.

**Observed:** The put failed with `timeout` and an unknown outcome after 10 s. With one endpoint it committed in 3.5 s.

**Cause:** Before its first measurement of the link, the client hedged after a third of the attempt timeout, so that it would pass two paused nodes. The three copies shared the uplink, and none completed within its 5 s.

**Fix:** Both clients presume a slow link until they have measured it. If a request's hedges would then start too late for two paused nodes, a hedged probe of `/readyz` selects its node first ([473](../decisions/473-probe-before-a-large-write.md)). The put commits in 3.7 s.

**Test:** `TestFirstLargeWriteOfJavaAndTypeScriptHasOneCopy` and the case.

**Cost and limits:** Such a write needs one more round trip. A link that was measured as fast and then becomes slow can still fail one large write.
