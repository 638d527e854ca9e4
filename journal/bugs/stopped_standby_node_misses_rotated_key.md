# A standby node that was down during both `standby set-key` and the promotion can never receive the promotion (open)

Case: `stopped_standby_node_misses_rotated_key`. A model developer wrote it for a known limit of [the fix for an emptied node](emptied_standby_node_refuses_rotated_key.md).

**Trigger.** A cluster has a standby of three nodes. Standby node 3 is killed. The operator replaces the succession key, and promotes the standby with the new one. Node 3 returns, and the operator repeats "standby promote".

**How it shows.** In each of 11 runs of `standby promote`, the node refused the proof, and stayed a standby.

**Cause.** It knows only the replaced key, and the superseded cluster no longer sends it the record of the new one.

**Fix.** None is built.
