# The Go client never left an address that accepts and closes connections

Case `name_keeps_leading_to_cut_off_proxy`. Found by a model tester.

**How it showed.** One name led to two HAProxies, and the first had no ready node. Every command timed out with EOF.

**Cause.** The client changed its address only after a timeout or an HTTP error. The Python client had the same gap after a completed handshake, and after a timeout within a response.

**Fix.** Both clients follow [one rule](../../docs/internals/clients.md#2-write-concurrently-and-report-precise-outcomes): a timeout, any error of a new connection, or a response that calls for another node moves the next dial past that address. The Go dialer also remembers an address that it could not connect to, so that later dials do not wait for it first.

**Rejected.** Counting the EOF of a reused connection would make a client leave a healthy address after each idle timeout.

**Test.** `tests/TestConformanceOfANameWithAFailedAddress`, `TestConformanceOfANameWhoseAddressClosesAReusedConnection`, and the mutation `outcomes/closing-address-is-dialled-again`.

**Cost.** After its first failure, an endpoint no longer follows the resolver's order of preference.
