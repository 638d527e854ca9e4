# A client kept dialling the paused address of a name

It was a lead of a model tester, and had no script.

**How it showed.** With one name for several nodes, every attempt went to the paused one.

**Cause.** A paused node accepts connections, so Go's dialer never tried the next address. Python moved on only if a TLS handshake timed out.

**Fix.** After an attempt without a response, or a failed watch, the endpoint's next connection starts at the next address.

**Test.** `client/TestNameWithAPausedAddressLeadsToTheNextOne` with the mutation `outcomes/paused-address-is-dialled-again`, and its namesake in `python/tests/test_connections.py`.

**Cost.** After its first timeout, a Go endpoint dials its IPv4 and IPv6 addresses in turn instead of in parallel. Such a name is still one endpoint, so it fails over at the attempt timeout and is not hedged. `Options.NewHTTPClient`, which does not fail over, is unchanged.
