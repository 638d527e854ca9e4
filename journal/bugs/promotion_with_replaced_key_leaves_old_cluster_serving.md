# After a promotion with a replaced succession key, the old cluster kept confirming writes

Case: `promotion_with_replaced_key_leaves_old_cluster_serving`. A model tester found it. Release 0.3.0 has it too.

**How it showed.** The site failed just after `standby set-key`. The standby took only the former key, and the command announced that the old nodes would stop. After their restart both clusters confirmed a write of one key.

**Cause.** The old members and their clients verified the statement with the newer key alone.

**Fix.** The settings list the keys that were replaced while a standby was registered, and a member accepts those in the answer of a registered standby. `--newer-succession-key` signs a second statement for the clients that have learned the newer key ([430](../decisions/430-a-standby-that-missed-a-new-key.md)).

**Test.** The case, `TestStandbyStopsItsClusterWithEachKeySinceItsRegistration` with its mutation, and `TestStandbyThatMissedANewKeyStopsItsClusterAndTakesItsClients`, in which the standby is down during the change.

**Cost and limits.** Whoever has a replaced key and also controls a standby's address and certificate can stop the cluster. The standby still takes only the former key, so an operator who has lost that must restore.
Members of release 0.3.0 stop only for the second statement.
