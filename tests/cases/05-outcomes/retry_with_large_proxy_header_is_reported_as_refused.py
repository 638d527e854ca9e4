"""A node answers a header that a proxy added with the final outcome "refused", so the clients report a committed write as refused.

Input: a proxy adds a tracing header to each request. It loses the response to one write, which commits, and the header of the retry has 8 KiB.
This happens once to "ledgerkv put" and once to a Python outbox.
Expected: each write is reported as committed, or with an unknown outcome (docs/reference/client.md#errors-and-outcomes).
Actual: the node answers 413 too_large with the outcome refused, and both clients take that as final for the whole call. Both keys exist.
--control or CASE_CONTROL=1 adds 4 KiB."""
import collections
import http.client
import os
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
RETRY_HEADER_BYTES = 4 << 10 if IS_CONTROL else 8 << 10


def start_tracing_proxy(node_port):
    """Returns the URL of a proxy that drops the response to the first attempt of each write."""
    attempt_counts = collections.Counter()

    class ProxyHandler(harness.SilentRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            attempt_counts[body] += bool(body)
            upstream = http.client.HTTPConnection("127.0.0.1", node_port)
            header_bytes = RETRY_HEADER_BYTES if attempt_counts[body] == 2 else 100
            upstream.request(self.command, self.path, body or None, {**self.headers, "Baggage": "trace=" + "a" * header_bytes})
            response = upstream.getresponse()
            content = response.read()
            upstream.close()
            if attempt_counts[body] != 1:
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(content)

        do_GET = do_POST = forward_request

    return f"http://127.0.0.1:{harness.start_http_server(ProxyHandler)}"


def check_behavior():
    cluster, results = harness.start_cluster(1, "--insecure"), []
    endpoint = start_tracing_proxy(cluster.client_ports[1])
    put = harness.run_command("put", "container/go", "yard", "--endpoints", endpoint, check=False)
    with Client(Credentials([endpoint])) as client, Outbox(client, harness.create_directory("outbox")) as outbox:
        outbox.append_transaction(Transaction([Put("container/python", b"yard")]))
        try:
            outbox.flush_entries(results.append)
            failure = results[0].failure
        except LedgerError as error:
            failure = error
    harness.require_setup(cluster.get_value("container/go") == cluster.get_value("container/python") == "yard", "both writes committed", "one did not")
    return ("outcome=refused" not in put.stderr and (failure is None or failure.outcome == "unknown"),
            f"both writes committed; put has {harness.format_result(put)}; the outbox reports {failure or results[0].transaction_id}")


harness.run_case(check_behavior, "no committed write is reported as refused")
