# The leadership was repeatedly transferred to a preferred node that reached no majority

A model tester found this on release 0.3.0. The case is `leadership_moves_to_node_without_majority`.

**How it showed.** The node with the highest priority lost its links to three of its four peers. Every 3.4 s the leader transferred to it, and each attempt stopped all commits for 0.5 to 1.3 s.

**Cause.** A priority decided before any check of the target's links, and the site reports kept the round trips of links that were cut. The target's new term deposed the leader before the transfer timed out, so no failure was recorded.

**Fix.** A site report omits the peers that do not acknowledge, and a preferred follower probes its peers even when the cluster is idle. The leader [excludes](../decisions/500-one-exclusion-list.md) a voter that reaches no majority, from the succession too.
A placement has failed unless its target leads next, and that exclusion reaches the next leader.

**Tests.** `TestPlacementOmitsAPreferredVoterWithoutAMajority` and `TestFailedPlacementsBackOffAcrossLeaders`, each with a mutation.

**Cost.** A follower with a priority sends one byte a second to each other follower. The first failed placement now waits 5 s.
