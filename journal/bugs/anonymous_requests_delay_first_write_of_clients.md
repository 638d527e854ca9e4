# Requests without a credential delayed the first write of every client

Case: `anonymous_requests_delay_first_write_of_clients`. Found by a model tester, as a regression of [decision 411](../decisions/411-the-anonymous-share.md).

**How it showed.** Beside 2,000 anonymous connections with bodies of 8 KB, each `put` took 5 s.

**Cause.** A client's first request is `GET /healthz`, which checks no credential. The wait followed that response, so it delayed the write. A load balancer's probes were in the same queue.

**Fix.** The wait precedes the response of the anonymous request itself, a known credential on any route avoids it, and each connection has a rate of its own ([decision 441](../decisions/441-a-reserved-rate-for-each-connection.md)). No client changed.

**Test.** `clientport/TestProbesAndCredentialsNeedNoSharedRate`, mutations `guards/probe-waits-for-shared-rate` and `guards/known-credential-is-paced`.

**Cost.** See the decision.
