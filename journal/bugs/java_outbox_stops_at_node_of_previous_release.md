# A Java outbox with a backlog stops at a node of 0.2.0

Case: `java_outbox_stops_at_node_of_previous_release`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use during a rolling upgrade. Two of three nodes run 0.3.0, and the preferred one runs 0.2.0. The outbox has at least two pending entries.

**Promise:** JAVA-5 and CLIENT-13; docs/operations/upgrading.md:40 ("a current client skips nodes of 0.2.0"); docs/internals/clients.md section 2.

**Observed:** `runSender` threw `invalid_request: unknown field "session"`, and tried no upgraded node, in 3 of 3 runs. A Python outbox with the same preference committed. The control, with all nodes upgraded, passed. For that code, docs/reference/outbox.md blames a proxy and offers to abandon the entry, which would lose it.

**Cause:** A node of 0.2.0 answers a stream with status 200 and puts its error in the first line, which Java examined only for transient errors. Java also read a history by a path that 0.2.0 lacks.

**Fix:** The first line is classified like an error response. The history uses the old path except for the keys `.` and `..`.

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** None. The history was not run against 0.2.0.
