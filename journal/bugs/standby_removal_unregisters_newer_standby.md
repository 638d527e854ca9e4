# The removal of a former standby unregistered its replacement

Case: `standby_removal_unregisters_newer_standby`. Found by a model tester on release 0.3.0.

**Class:** loss

**Observed:** A new standby takes over the addresses of a stopped one, which is then removed. After a promotion of the new one, the restarted old node never asked it, and confirmed a write beside its successor.

**Cause:** `standby remove` removed its addresses whoever had them, and `standby status` did not check the registration.

**Fix:** The command removes only the addresses that are registered for its own ledger ID, conditional on the settings that it has read. The right of the oldest checks that ID too. `standby status` fails for an unregistered node, and `standby remove` refuses the directory of a promoted standby. Release 0.3.0 registers no ID, so such an address is kept only if another standby of the cluster answers there.

**Test:** `tests/TestRemovalUndoesNeitherAnotherRegistrationNorAPromotion`, and the mutation `promotion/removal-takes-any-address`.

**Cost and limits:** If 0.3.0 has registered the new standby and its nodes are down, or the command is that of 0.3.0, the removal still unregisters it. `standby status` then fails.
