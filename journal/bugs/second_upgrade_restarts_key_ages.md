# After going back to release 0.3.0, the next upgrade reset the ages

Case: `second_upgrade_restarts_key_ages`. A model tester found it while testing the fixes of retention and the archive. A fix since release 0.3.0 introduced it.

**How it showed.** Under a policy of 30 s, a key that was put after going back stayed for 52.5 s.

**Cause.** Record times were adopted only in a ledger without evidence.

**Fix.** They are also adopted after a running leader of release 0.3.0, which its handshake identifies ([435](../decisions/435-ages-at-an-upgrade.md)).

**Test.** The case, and `TestAgesContinueFromALeaderOfTheEarlierRelease` with a mutation.

**Cost and limits.** If all nodes stop for the second upgrade, the time since going back is in doubt, so the keys stay, with the alarm.
