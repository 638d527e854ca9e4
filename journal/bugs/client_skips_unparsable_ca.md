# The Go client skipped an unparsable CA without a message

A lead, reproduced by a model developer in a Go test.

**How it showed.** A `ca.crt` with one intact and one malformed certificate loaded without an error.

**Cause.** `AppendCertsFromPEM` skips what it cannot parse.

**Fix.** A block without the ASN.1 structure of a certificate is damaged. A well-formed one that Go does not support, such as one with a negative serial number, is still skipped, so that system bundles load; the error of an untrusted server names it.

**Test.** `client/TestMalformedAuthorityIsAnErrorAndUnsupportedOneIsSkipped`.

**Cost.** A client with a malformed CA no longer starts.
