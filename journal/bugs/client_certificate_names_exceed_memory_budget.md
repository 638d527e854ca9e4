# Idle connections without a credential hold 2.3 MiB each, through their certificates (open)

Case: `client_certificate_names_exceed_memory_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use by a hostile client. Without any credential, 600 connections complete the TLS handshake with a self-signed certificate of 29 KB that has 14,000 empty URI names. They send no request.

**Promise:** OPS-1 (docs/reference/configuration.md#configtoml): memory stays within `memory_budget`. ACCESS-12 (docs/internals/admission.md#limits-before-authentication): 8,192 unauthenticated connections "of up to about 60 KB each".

**Observed:** with a budget of 768 MiB, resident memory rose from 37 to 1,404 MiB, in 3 of 3 runs. The control, a certificate of equal size with one name, peaked at 148 MiB in 3 of 3. Release 0.2.0 fails too. By extrapolation, the permitted 8,192 connections need 18 GiB. No node ran under a memory limit.

**Cause:** the port requests any client certificate (internal/network/pki/tls.go:28) and bounds only its encoded size (internal/network/pki/admission.go:12). crypto/x509 turns each name of two bytes into a `url.URL`. The TLS connection retains the parsed chain until it closes, and no resource counts that.

**Elsewhere:** 2,000 unfinished handshakes whose ClientHello has 15,000 ALPN names peaked at 829 to 850 MiB under that budget (measured). By reading, other repeated certificate fields expand too.

**Fix hint:** in `VerifyConnection`, refuse a chain with more than a few certificates or a few hundred parsed elements. Alternatively, charge the parsed size to the limit of unauthenticated connections.
