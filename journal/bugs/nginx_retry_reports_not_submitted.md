# Through nginx, a committed write was answered with not_submitted

Case: `nginx_retry_reports_not_submitted`. Found by a model tester.

**How it showed.** A node died after it had submitted a PUT. nginx repeated the request on a node that was cut off, and relayed that node's 503.

**Cause.** The supplied file repeated writes that had a request ID. That prevents duplicates, but a node's outcome covers only its own attempt.

**Fix.** The file never repeats a PUT or a DELETE, so the client gets 504 `unknown` and retries itself.

**Test.** `tests/TestDeployedProxiesReportALostResponseAsUnknown`, which fails with the previous file.

**Cost.** While a node is down, one PUT or DELETE may get 504 every 2 s even with a request ID, since nginx cannot restrict those methods' retries to unsent requests.
