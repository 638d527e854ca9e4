# An idle distant follower refused requests

- **Found by:** a model developer, from the few refused reads in a model tester's runs of [a related bug](distant_follower_with_reads_refuses_writes.md).
- **How it showed:** without a fault, a follower with a round trip of 500 ms answered 503 to single writes and reads. No data was lost.
- **Cause:** a node refused requests 250 ms after an unanswered one, plus allowances for jitter and for the leader's commit latency. A follower outside the fastest majority does not raise that latency, and nothing measured its own round trip.
- **Fix:** a follower sends its leader a `Ping` about once a second. The shorter of the last two round trips replaces the commit latency in the timeout of route queries, if it is longer. Relaying starts as early as before.
- **Rejected:** timing the route queries. Their answers name no query, and the first request would still be refused. The leader's messages are no proof either, since they also arrive at a node that cannot send.
- **Tests:** the case of this name, `TestDistantFollowerRefusesRequestsOnlyIfItIsCutOff` and `TestOneLatePongDoesNotDelayRefusals`, each of the two with a mutation.
- **Cost:** two small messages per follower and second, of new types that 0.2.0-dev ignores and 0.1.0 is not sent. A distant follower that is cut off refuses requests two round trips later.
- **What remains:** the node [may refuse requests](distant_follower_without_samples_refuses_requests.md) until it has two samples, after its start or a sudden rise of the round trip, and while an earlier release leads.
