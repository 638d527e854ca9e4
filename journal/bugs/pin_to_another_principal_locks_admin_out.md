# The only admin locks itself out by pinning its certificate to another principal

Case `pin_to_another_principal_locks_admin_out`, found by a model tester. Release 0.2.0-dev has it too.

**How it showed.** The only admin authenticated by its common name, and ran `principal add viewer --grant read --pin-cert` with its own certificate. The command succeeded, and later admin commands got `permission_denied`.

**Cause.** A pin takes precedence over a common name. The commands checked for a remaining admin only when they changed the caller's own record.

**Fix.** `principal add` and `principal rotate` also run that check if they pin the certificate with which they authenticate to a principal that is no admin of the cluster. Such a pin costs three more reads. The HTTP API is unchanged.

**Test.** `TestOnlyAdminCannotPinItsCertificateToANonAdmin`, with the mutation `trust/only-admin-pins-own-certificate`.
