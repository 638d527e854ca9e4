# Queued changes of a prefix admin delayed its revocation

Case: `prefix_admin_delays_revocation`. Found by a model tester.

**How it showed.** `principal revoke` timed out beside 600 connections that added principals, at a round trip of 20 ms.

**Cause.** Each node had one queue in order of arrival. Every change also had a condition on the last change of any principal, which a follower's change mostly loses to the leader's.

**Fix.** The queue is the admission resource `principal_changes`, held for one attempt. A revocation depends only on the records of its caller and its target, unless the target has admin on every key.

**Failed attempt.** A fair queue that was held across attempts passed the case, but revocations through followers still exceeded a timeout of 3 s.

**Test.** `TestQueuedPrincipalChangesDoNotDelayAnotherPrincipal` and `TestRevocationDependsOnOtherPrincipalsOnlyForAClusterAdmin`.

**Cost.** A change gets 429 after three quarters of its remaining timeout. Other changes through a follower can still lose to the leader's repeatedly.
