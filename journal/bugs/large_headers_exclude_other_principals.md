# Holders of large headers excluded other principals

Case: `large_headers_exclude_other_principals` (tests/cases/08-resources). A lead of a model tester, reproduced by a developer.

**How it showed.** With 64 watches of 150 header fields from one principal, or 64 incomplete headers without a credential, every such request of the admin got 429.

**Cause.** `large_headers` went to whoever came first, and a watch holds its unit for as long as it likes.

**Fix.** The rule of `connections` applies. A unit counts for the connection's last principal, and moves when the request authenticates. At the limit, the largest share loses a connection: a principal its newest, and the unauthenticated their oldest. A queue or a lease does not fit, since the unit is needed before the principal is known.

**Test.** `httpapi/TestHoldersOfLargeHeadersDoNotExcludeAnotherPrincipal`.

**Cost.** A preempted request loses its connection without a response, so a write has an unknown outcome until its retry. A new connection also preempts its own principal. Preempted holders can exceed the limit by a quarter, 8 MiB, until they end.

**Later.** The [new HTTP server](../decisions/251-the-http-server.md) needs no memory per field, so the resource `large_headers` and its mutations are gone. The test and the case now hold 200 such requests open.

**Since then.** [The new HTTP server](../decisions/251-the-http-server.md) needs no memory per field, so `large_headers` and its mutations are gone. [305](../decisions/305-changed-tests.md) names the tests that replace them.
