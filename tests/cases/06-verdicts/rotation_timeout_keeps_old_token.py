"""After a timeout of "principal rotate", the check that the command recommends succeeds, although the old token stays valid permanently.

Input: three nodes with TLS. While "principal rotate terminal --timeout=2s" runs, a proxy forwards its PUT and loses the response.
  The command prints the new token and says: the new credential may be valid, which "principal whoami" with it shows. The operator runs that check.
Expected: if the check succeeds, the old token is refused, as with commit 1ef112a; or the message says that the old token may still be valid.
Actual: the check succeeds, and the old token still writes. Only the first of two transactions was sent, and no message mentions the second.

With CASE_CONTROL=1 the proxy loses nothing."""
import os
import json

from harness import (SilentRequestHandler, create_tls_context, read_token_header, require_setup, run_case, run_command,
                     send_http_request, start_cluster, start_http_server)


def check_behavior():
    cluster = start_cluster(3)
    old_credentials = cluster.add_principal("terminal", "read,write")
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt")

    class ProxyHandler(SilentRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type") if name in self.headers}
            status, content = send_http_request(cluster.client_ports[1], self.command, self.path, body or None, headers, tls_context)
            if self.command == "PUT" and not os.environ.get("CASE_CONTROL"):
                return
            encoded = json.dumps(content).encode()
            self.send_response(status)
            self.send_header("Ledger-Id", cluster.get_ledger_id())
            self.send_header("Content-Length", len(encoded))
            self.end_headers()
            self.wfile.write(encoded)

        do_GET = do_PUT = forward_request

    result = cluster.run_client("principal", "rotate", "terminal", "--timeout=2s", f"--endpoints=http://127.0.0.1:{start_http_server(ProxyHandler)}", check=False)
    require_setup(result.stdout.strip(), "a printed token", result.stderr)
    token_path = cluster.directory / "new.token"
    token_path.write_text(result.stdout)
    run_command("principal", "whoami", "--credentials", old_credentials, "--token-file", token_path)
    old_status = cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "key", "value": "1"}]}, read_token_header(old_credentials))[0]
    mentions_old_token = any(word in result.stderr for word in ("earlier credential", "old credential", "drop-old-credentials", "current credential"))
    return old_status == 401 or mentions_old_token, (f"rotate exits with {result.returncode} and {result.stderr.strip()[-230:]!r}; "
                                                     f"whoami accepts the new token, and a write with the old token gets {old_status}")


run_case(check_behavior, "the old token is refused once the recommended check succeeds, or the message says that it is not")
