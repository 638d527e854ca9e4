# A follower took its own busy link for a lost majority

**Found by** a model tester. Release 0.2.0-dev has it, and 0.1.0 does not.

**How it showed.** With one of three nodes down and links of 1 MB/s, each write of 1 MB through the follower got `quorum_lost`.

**Cause.** The route query waited behind the write on the data stream, and its answer behind the log entry. The allowance for that assumes 20 MiB/s.

**Fix.** While no peer offers a relay, a follower also queries the leader on the control stream. That query has term 0, for which the leader answers on the same stream.
No timeout changes, so a cut is found as soon as before.

**Tests.** The case, `TestBusyLinkDoesNotCountAsLostMajority`, which also cuts the link during a write, and the mutations `congestion/query-waits-behind-requests` and `congestion/answer-waits-behind-entries`.

**Rejected without a trial.** An allowance of 64 KiB/s would delay the 503 of a node that is cut off by 16 s per MiB. The stream's acknowledgements are 200 ms apart, which is too slow under load.

**Cost and limits.** Two more small messages per round of queries. If only the data stream stalls and there is no relay, requests wait for its replacement instead of getting 503.
A leader of 0.2.0-dev still answers on the data stream. [One long queue that both streams share](shared_link_queue_interrupts_commits.md) delays this query too.

**A related lead.** An import through a node that only has a relay fails, while large writes through it succeed. An import starts with a read, which such a node refuses as documented.
