# Backup and rejoin requests exhausted the descriptors

Case: `peer_requests_exhaust_descriptors`. Found by a model tester.

**How it showed.** 450 concurrent backup completions ended a node with an open-file limit of 1,024.

**Cause.** Each request opened a connection to every member, outside admission.

**Fix.** Completions, statements and rejoin queries hold a unit of `peer_requests`. The transport opens at most 48 request connections to a peer, because a dial outlives its canceled request.

**Test.** `node/TestRequestsToAllMembersAreAdmitted`, with the mutation `admission/peer-requests-are-not-counted`. No test covers the transport's limit. The case also passed in one run before the fix.

**Cost.** Eight such requests run at once on a node, and the others wait.
