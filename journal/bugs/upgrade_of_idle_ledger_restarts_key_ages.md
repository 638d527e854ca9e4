# The upgrade from release 0.3.0 discarded the ages since the last record

Case: `upgrade_of_idle_ledger_restarts_key_ages`. A model tester found it while testing the fixes of retention and the archive. A fix since release 0.3.0 introduced it.

**How it showed.** Under a policy of 30 s, a rolling upgrade at an age of 22 s let the key stay for 52.9 s.

**Cause.** The buckets were dated against the last record, so idle time counted as nothing.

**Fix.** A follower notes the majority's time while a leader of release 0.3.0 runs, and dates the buckets against that if it leads next ([435](../decisions/435-ages-at-an-upgrade.md)).

**Test.** The case, and `TestAgesContinueFromALeaderOfTheEarlierRelease` with a mutation.

**Cost and limits.** One header in the handshake of peers. If all nodes stop for the upgrade, the idle time is in doubt, so the keys stay, with the alarm.
