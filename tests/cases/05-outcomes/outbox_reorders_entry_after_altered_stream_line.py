"""An outbox executes an entry after its successor if a proxy once alters the JSON syntax of a line that is not the last of its batch.

Input: two puts of one key, "ship" and then "yard". A proxy inserts a NUL byte into the first line of the first attempt.
Expected: committed entries execute in order (docs/reference/outbox.md#the-outbox), so the value is "yard".
Actual: the node rejects the first line and executes the second. The client takes the rejection as not_submitted, and its next flush executes the first.
--control or CASE_CONTROL=1 forwards the body unchanged."""
import contextlib
import http.client
import os
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def start_altering_proxy(node_port):
    """Returns the URL of a proxy that alters the first line of the first write."""
    replacements = [] if IS_CONTROL else [b"container\0"]

    class ProxyHandler(harness.SilentRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if replacements and b"container" in body:
                body = body.replace(b"container", replacements.pop(), 1)
            upstream = http.client.HTTPConnection("127.0.0.1", node_port)
            upstream.request(self.command, self.path, body, {**self.headers, "Content-Length": str(len(body))})
            response = upstream.getresponse()
            content = response.read()
            upstream.close()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    return f"http://127.0.0.1:{harness.start_http_server(ProxyHandler)}"


def check_behavior():
    cluster, results = harness.start_cluster(1, "--insecure"), []
    with Client(Credentials([start_altering_proxy(cluster.client_ports[1])])) as client, Outbox(client, harness.create_directory("outbox")) as outbox:
        for value in (b"ship", b"yard"):
            outbox.append_transaction(Transaction([Put("container", value)]))
        for _ in range(2):
            with contextlib.suppress(LedgerError):
                outbox.flush_entries(results.append)
    value = cluster.get_value("container")
    return value == "yard", f"the value is {value}, and the results are {[str(result.failure or result.transaction_id) for result in results]}"


harness.run_case(check_behavior, "the value is yard")
