# With an empty ca.crt, the TypeScript client trusted the default roots

Case: `typescript_trusts_default_roots_with_empty_ca_file`. Found by a model tester on release 0.3.0.

**How it showed:** The client sent its token to a server that only a default root of Node.js certified.

**Cause:** `createSecureContext` takes an empty string for an absent option.

**Fix:** `loadCredentials` of TypeScript and Java refuses every empty file, as Go and Python do. The constructors refuse `authorities` without a certificate, and a ledger ID that is not hexadecimal.

**Test:** `TestConformanceOfEmptyCredentialFiles`.

**Cost:** None.
