# A follower's slow disk stopped the writes of certificates with a common name

Case: `slow_follower_disk_stalls_common_name_writes`. A model tester found it in commit 799ebe79. No release has it.

**How it showed.** With syncs of 2 s, a follower committed 18 writes a second instead of 100. With syncs of 30 s, every write through it timed out.

**Cause.** [That commit](relaying_node_ignores_pin_without_certificate.md) made each such write wait until the follower had applied the leader's commits.

**Fix.** The commit was undone.

**Test.** The case.

**Cost.** The two bugs of pins that the commit had fixed are open again.
