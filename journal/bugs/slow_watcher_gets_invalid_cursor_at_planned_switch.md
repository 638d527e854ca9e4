# A slow watcher cannot resume after a planned switch that lost nothing

Case: `slow_watcher_gets_invalid_cursor_at_planned_switch`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. HTTP watchers read more slowly than the writes arrive, during a planned switch. Each resumes on the successor after its last event's ID.

**Promise:** READ-8, READ-9 and STANDBY-6 (docs/reference/history.md#watch: a watch resumes without a gap).

**Observed:** a watcher's last event is `progress` with the ID of the final fence. The successor answers 409 `transaction_invalid`, which otherwise means lost writes. That took 1 to 9 switches with 150 watchers (6 of 6 runs). The control, without a switch, passes. The shipped clients were not run.

**Cause:** internal/server/watch/watcher.go:88 reports the position at the time of the poll, not that at which the progress became due. internal/server/watch/hub.go:139 has meanwhile advanced it over the final fence, which the successor discards.

**Elsewhere:** not run: any other answer that shows the final fence's ID, such as `read_at`.

**Fix:** A watcher gets no progress event while the ledger is fenced or superseded, and none starts then. The fence is known before the chunks hold its record, so no event names the final one.

**Test:** `watch/TestProgressNamesNoRecordAfterAFence`.

**Cost:** None.
