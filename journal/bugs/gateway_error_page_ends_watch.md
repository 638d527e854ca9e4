# One error page of a gateway ends a Go or Python watch for good

Case: `gateway_error_page_ends_watch`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. A gateway in front of the cluster loses its route for 3 s. It drops its connections, and answers with a 404 page of its own.

**Promise:** CLIENT-7 ("watches reconnect automatically"). client/watch.go:106: a watch resumes "for as long as it takes", and ends if "a node refuses the request itself". No node refused it.

**Observed:** `ledgerkv watch` and a Python watch both ended with `invalid_response`, in 3 of 3 runs. In the control, with the status 503, both delivered the next event. No event is lost, but the program must start a new watch.

**Cause:** A status without the API's error became `invalid_response`, which every watch took as final.

**Fix:** After its first event, a watch of any client moves on from such an endpoint ([426](../decisions/426-actions-after-failures.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** A call, and a watch that has not started, still fail at such a page, which shows a wrong URL at once.
