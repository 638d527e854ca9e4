# A watch stayed in the old ledger after its client had followed the successor

Case: `watch_stays_in_superseded_ledger`. Found by a model tester on release 0.3.0.

**How it showed:** After the succession callback, the Go and Python watches delivered a lost write of the old ledger, and none of the new one.

**Cause:** The ledger was checked only when a connection opened. Java checked it before a blocking read, and TypeScript still delivered buffered events.

**Fix:** In all four clients, each event passes the check that responses pass, directly before it is delivered. A watch of a ledger that the client has left reconnects.

**Test:** `TestConformanceOfAWatchWhoseClientLeavesItsLedger`, for Go, Python and Java. The TypeScript driver runs one call at a time, so no test covers its buffered events.

**Cost:** One comparison per event.
