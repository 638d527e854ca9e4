"""Input: that of client_without_credential_repeats_write_as_new_principal, but the proxy answers /healthz with status 404.
Expected: the counter is 1, since a client never duplicates a write (docs/reference/client.md).
Actual: it is 2. No response before the first write has the header Ledger-Authenticates, so that write has no header Ledger-Principal.

With CASE_CONTROL=1 the client has the token too."""
from client_without_credential_repeats_write_as_new_principal import check_counter
from harness import run_case

run_case(lambda: check_counter(routes_probe=False), "the counter is 1")
