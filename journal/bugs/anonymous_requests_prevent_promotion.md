# Requests without a credential prevented a promotion

Case: `anonymous_requests_prevent_promotion`. Found by a model tester, as a regression of [decision 411](../decisions/411-the-anonymous-share.md).

**How it showed.** Beside 2,000 anonymous connections with bodies of 8 KB, a planned switch fenced the cluster and then timed out.

**Cause.** A step has a signature in place of a credential, so its connection waited 12.8 s in the one queue of anonymous callers after each response.

**Fix.** A valid signature by the succession key authenticates the connection. The command's unsigned lookups, and the members' polls of a standby, fit the rate that each connection now has for itself ([decision 441](../decisions/441-a-reserved-rate-for-each-connection.md)).

**Test.** The case, and `clientport/TestProbesAndCredentialsNeedNoSharedRate`.

**Cost.** See the decision.
