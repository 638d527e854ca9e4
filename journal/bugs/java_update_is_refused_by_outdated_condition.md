# Java's updateKeys reported a refusal instead of repeating after a conflict

Case: `java_update_is_refused_by_outdated_condition`. Found by a model tester on release 0.3.0.

**How it showed:** A concurrent transaction changed the read key, and thereby failed a computed condition too. The call threw `condition_failed`.

**Cause:** The program's conditions precede those on the read keys, and the client looked only at the first failure.

**Fix:** The call repeats if any failure belongs to a read key. If the list is incomplete, it reads the keys again and compares their IDs.

**Test:** The case.

**Cost:** One more read after a refusal with an incomplete list.

**Limits and rejected fixes:** Putting the read keys first would shift the indexes in the node's messages.
