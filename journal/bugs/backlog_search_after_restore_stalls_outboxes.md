# After a restore, the search among principals still stalled every backlog

Case: `backlog_search_after_restore_stalls_outboxes`. Found by a model tester of [the previous fix](backlog_search_of_all_principals_stalls_outboxes.md).

**How it showed.** With 4,000 principals, 200 outboxes whose entries preceded a restore got no result in 60 s.

**Cause.** That fix remembered the result of a search per client ID. But the 32 entries of a batch have 32 client IDs, and each is sent under two tags and searched under three.

**Fix.** The client IDs of one opening share a prefix. A node scans its request table once for all the prefixes that wait, and remembers for about 10 s which principals have used each. An entry is then looked up only under those.
The scan outlives the requests, so a retry finds its result, and it pauses for as long as it ran.

**Options that lost.** A seek per principal and opening costs 4,000 random reads each, and the active clients are not ordered. An index of all openings would grow without a bound.

**Test.** The case, which now drains in 2.5 s on a loaded machine, `service/TestOpeningIsSearchedOnce`, `store/TestListClientsFindsActiveAndInactiveClients`, and `tests/TestOutboxEntryExecutesUnderOnePrincipal`.

**Cost.** The first such entry of an opening waits for up to three times the duration of a scan. A scan copies the names of the active clients under the store's lock.
