# A Java outbox with a backlog stops at a node of 0.2.0 (open)

Case: `java_outbox_stops_at_node_of_previous_release`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use during a rolling upgrade. Two of three nodes run 0.3.0, and the preferred one runs 0.2.0. The outbox has at least two pending entries.

**Promise:** JAVA-5 and CLIENT-13; docs/operations/upgrading.md:40 ("a current client skips nodes of 0.2.0"); docs/internals/clients.md section 2.

**Observed:** `runSender` threw `invalid_request: unknown field "session"`, and tried no upgraded node, in 3 of 3 runs. A Python outbox with the same preference committed. The control, with all nodes upgraded, passed. For that code, docs/reference/outbox.md blames a proxy and offers to abandon the entry, which would lose it.

**Cause:** an old node answers a stream with status 200, and puts the error in its first line. java/src/main/java/example/hubbard/ledgerkv/Attempt.java:122 fails such an attempt only for a transient error. The mapping to `upgrade_required` at line 141 runs only for other statuses.

**Elsewhere:** `iterateHistory` of the Java client fails on a node of 0.2.0 with `not_found` (seen once), because Client.java:119 always uses `/v1/history?key=`. The TypeScript client reads that history, and upgrading.md:40 says that reads work.

**Fix hint:** classify the first line of a stream like an error response, including the missing `part`. Use the query form of the history only for the keys `.` and `..`.
