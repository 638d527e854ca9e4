# The replacement of a moved leader hung

Case: `replacement_of_moved_leader_hangs`. Found by a model tester.

**How it showed.** The new node dialled the leader's former address and stayed a learner.

**Cause.** Its `config.toml` omitted the replaced node, and membership records repeated the first addresses for ever.

**Fix.** The file omits a member only if a replacement has its address. The leader puts its configured addresses into each requested change.

A tester also saw that replacing a learner that replaces a dead node left the dead node a voter. The new node now inherits that replacement.

**Test.** `provision/TestNewNodeListsEveryMemberThatKeepsItsAddress`, `replica/TestConfiguredAddressesReplaceRecordedOnes`, `membership/TestReplacementOfAReplacementRemovesBothNodes`.

**Cost.** None. Replicas of earlier releases accept records with changed addresses, by my reading of `CheckMembershipChange`.
