# Java's updateKeys reports a refusal instead of repeating after a conflict (open)

Case: `java_update_is_refused_by_outdated_condition`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. The computed transaction has a condition that depends on what was read. A concurrent transaction changes the read key, and thereby fails that condition too.

**Promise:** JAVA-2; docs/reference/java.md ("repeats after a conflict"); Client.java ("repeats both steps if one of those keys changes in between").

**Observed:** `updateKeys` threw `condition_failed` with the outcome `REFUSED` after one computation, in 2 of 2 runs. A second computation would have committed. The control, in which only the read key changes, repeated and committed. A plain `requireValue` of the value that was read gave the same refusal.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Client.java:59-67 puts the conditions on the read keys after the program's own. `condition_index` names only the first failure, so the conflict is hidden.

**Elsewhere:** the TypeScript and Python clients take only writes from the callback, and are not affected.

**Fix hint:** put the conditions on the read keys first and adjust the reported indexes, or repeat if any entry of `failures` belongs to a read key.
