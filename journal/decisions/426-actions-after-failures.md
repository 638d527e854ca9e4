# 426. The action after a failure

Calls, watches and senders of four clients each had a list of errors to retry, and the lists differed.

| Option | Result |
|---|---|
| Generate the four classifiers from one file | The clients would need a build step for a table of seven rows |
| Retry every failure in a watch or a sender | A revoked right would look like an outage |
| **One table in docs/internals/clients.md, and a test that runs its rows against every client** | Chosen. The test has ten faults, six operations and three sizes |

A call still fails at a gateway's page with a status below 500, because that is also what a wrong URL gives. The matrix has no row for 429.
The Java and TypeScript clients still omit the feature `slow-links` of the suite.
