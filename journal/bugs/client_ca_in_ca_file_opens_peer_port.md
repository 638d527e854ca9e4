# A CA for clients in ca.crt opens the peer port of a new cluster (open)

Case: `client_ca_in_ca_file_opens_peer_port`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use with a documented setting, and a holder who gets a certificate with a member's URI from that CA. The CA is appended to `ca.crt` of a running cluster of this release.

**Promise:** ACCESS-1 and ACCESS-2. docs/reference/guarantees.md excludes this from the fault model, but the table in docs/operations/security.md#credentials offers `ca.crt` for clients' CAs.

**Observed:** the certificate reads a record's value from the peer port, while the node that it names keeps running. `ledgerkv status` exits 0 and does not mention `ca.crt` (3 of 3 runs). The control, with `client-ca.crt`, passes.

**Cause:** internal/network/pki/chain.go:120 accepts any chain to `ca.crt` with the URI. The CAs are checked only at a finalize step (internal/server/service/members.go:76), which a new cluster never takes.

**Elsewhere:** `http_finalize_ignores_client_ca_of_other_nodes`.

**Fix hint:** require a proof of the member's signing key on the peer port. Meanwhile raise an alarm for `unused_cas`.
