# 435. The ages at an upgrade from release 0.3.0

**Problem.** That release measures no age, so its buckets have only record times. Trusting them at every start [removed keys early](../bugs/wrong_clock_after_upgrade_expires_keys_early.md), and trusting only the last record [lost the idle time](../bugs/upgrade_of_idle_ledger_restarts_key_ages.md).

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Adopt nothing | No clock could remove a key early, but every upgrade would keep all keys for up to one more duration, and withhold the cuts that long |
| A file that marks a node's first start | It shows neither a return to release 0.3.0 nor who wrote a record |
| Take a term without evidence for one of release 0.3.0 | A leader of this release that dies early looks the same, in every ledger and for ever |
| Compare the peer's release | A build between two releases has the earlier number |
| **The handshake identifies such a leader, and the next leader adopts its time once** | Chosen. Without such a leader, a ledger without evidence uses its last record. The present clocks bound both, and an overdue cut refutes both |

**Measurements.** One run each, with a policy of 30 s and a rolling upgrade at 22 s: the key was removed at 30.4 s in an idle ledger (52.9 s before), and at 30.3 s at a second upgrade (52.5 s before).

**Cost.** The majority's clocks are trusted at one moment. If they are ahead then, by less than any key has left, keys expire early by that much. Nothing distinguishes that from time that has passed under release 0.3.0.
Until it knows the leader and the time, a starting node polls every 10 ms, for at most 5 s.
