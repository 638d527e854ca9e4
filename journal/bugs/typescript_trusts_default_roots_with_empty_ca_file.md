# With an empty ca.crt, the TypeScript client trusts the default roots (open)

Case: `typescript_trusts_default_roots_with_empty_ca_file`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** one ordinary fault. A failed copy or an unset template variable leaves `ca.crt` empty. An endpoint then presents a certificate for its name from any default root of Node.js.

**Promise:** docs/reference/configuration.md#client-commands: the file names the trusted CAs. The Go, Python and Java clients refuse an empty one.

**Observed:** the client sent its token to a server that only a default root certifies, and committed. The case supplies that root through `NODE_EXTRA_CA_CERTS`. 2 of 2 runs failed; the control with another CA in the file refused the server. Against an ordinary cluster, the client only reports `untrusted_certificate`, without naming the file.

**Cause:** typescript/src/credentials.ts:16 returns the empty string, which `createSecureContext` (typescript/src/endpoint.ts:98) takes for an absent option.

**Elsewhere:** the TypeScript and Java clients also accept an empty `ledger_id` and commit, while Go and Python refuse it.

**Fix hint:** refuse an empty file in `loadCredentials`, and an `authorities` without a certificate.
