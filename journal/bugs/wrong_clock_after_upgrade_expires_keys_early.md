# A wrong clock and a restart soon after the upgrade removed every key under retention

Case: `wrong_clock_after_upgrade_expires_keys_early`. A model tester found it while testing the fixes of retention and the archive. Release 0.3.0 has it too.

**How it showed.** Under a policy of 30 days, all nodes booted a year ahead, wrote a record and restarted. The key was removed at an age of 10 s.

**Cause.** Every start adopted the record times while the ledger had no evidence, and the first evidence waited for up to an hour.

**Fix.** A leader with a policy writes the evidence at the start of its term, and adopts record times only before that. The present clocks bound the adopted time, and an overdue cut refutes it ([435](../decisions/435-ages-at-an-upgrade.md)). The bound also ends a sibling: a record time in the future from release 0.3.0 made keys older.

**Test.** The case, `TestWrongClocksAroundAnUpgradeRemoveNoKeyEarly` and `TestRecordTimeWithAnOverdueCutIsNotAdopted`, with two mutations.

**Cost and limits.** One record per term. If a majority's clocks are ahead at the moment of the upgrade, by less than any key has left, keys still expire early by that much.
