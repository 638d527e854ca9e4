# One error page of a gateway ends a Go or Python watch for good (open)

Case: `gateway_error_page_ends_watch`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. A gateway in front of the cluster loses its route for 3 s. It drops its connections, and answers with a 404 page of its own.

**Promise:** CLIENT-7 ("watches reconnect automatically"). client/watch.go:106: a watch resumes "for as long as it takes", and ends if "a node refuses the request itself". No node refused it.

**Observed:** `ledgerkv watch` and a Python watch both ended with `invalid_response`, in 3 of 3 runs. In the control, with the status 503, both delivered the next event. No event is lost, but the program must start a new watch.

**Cause:** a response without the API's error body becomes `invalid_response`, which the watch loops treat as final (client/watch.go:142, python/ledgerkv/_watch.py:126). The outboxes retry that code, because "a gateway can cause [it] while its link is down" (client/outbox_send.go:27). It is the counterpart of `java_sender_ends_at_captive_portal`.

**Elsewhere:** from reading, 302 and 403 do the same, and no other endpoint is tried. Calls and streams also end at the first such response. examples/postgres_feed.py exits.

**Fix hint:** once a watch has had an event, treat a status without the API's error body as a failure of the endpoint, and reconnect.
