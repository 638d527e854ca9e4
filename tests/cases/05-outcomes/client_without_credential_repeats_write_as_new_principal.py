"""Input: a proxy adds a token to the requests of a Python client that has no credential, and repeats nothing. An addition commits, the token passes
to another principal, and the proxy closes the client's connection without a response.
Expected: the counter is 1, since a client never duplicates a write (docs/reference/client.md).
Actual: it is 2. A client without a credential sends no header Ledger-Principal, so its retry executes as the new principal.

With CASE_CONTROL=1 the client has the token too."""
import hashlib
import http.client
import os
import shutil
import sys
import threading

from harness import SilentRequestHandler, create_directory, create_tls_context, read_token_header, require_setup, run_case, start_cluster, start_http_server

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


def check_counter(routes_probe=True):
    cluster, directory, has_discarded = start_cluster(1), create_directory("terminal"), threading.Event()
    token_directory = cluster.add_principal("gate", "read,write")
    credentials = [{"token_sha256": hashlib.sha256((token_directory / "token").read_text().strip().encode()).hexdigest()}]

    class ProxyHandler(SilentRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            if self.path == "/healthz" and not routes_probe:
                self.send_error(404)
                return
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=create_tls_context(None))
            upstream.request(self.command, self.path, body or None, {**self.headers, **read_token_header(token_directory)})
            response = upstream.getresponse()
            content = response.read()
            if body and not has_discarded.is_set():
                has_discarded.set()
                cluster.run_client("principal", "revoke", "gate")
                cluster.send_request(1, "PUT", "/v1/principals/gate-2", {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": credentials})
                self.close_connection = True
                return
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    (directory / "endpoints").write_text(f"http://127.0.0.1:{start_http_server(ProxyHandler)}\n")
    if os.environ.get("CASE_CONTROL") == "1":
        shutil.copy(token_directory / "token", directory)
    try:
        with Client(load_credentials(directory)) as client:
            outcome = f"the sum {client.commit_transaction(Transaction([Add('counter', 1)])).sums['counter']}"
    except LedgerError as error:
        outcome = f"{error.code} with the outcome {error.outcome}"
    value = cluster.get_value("counter")
    require_setup(value, "the first attempt commits", outcome)
    return value == "1", f"the counter is {value} after {outcome}"


if __name__ == "__main__":
    run_case(check_counter, "the counter is 1")
