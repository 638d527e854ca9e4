"""A proxy forwards a retry without its body, so the clients report a committed write as refused.

Input: a proxy loses the response to one write, which commits, and forwards the retry with Content-Length: 0.
This happens once to "ledgerkv put" and once to a Python outbox.
Expected: each write is reported as committed, or with an unknown outcome (docs/reference/client.md#errors-and-outcomes).
Actual: the node answers 400 with the outcome refused, and both clients take that as final, although they never send an empty body. Both keys exist.
--control or CASE_CONTROL=1 forwards the body."""
import collections
import http.client
import os
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def start_lossy_proxy(node_port):
    """Returns the URL of a proxy that drops the response to the first attempt of each write."""
    attempt_counts = collections.Counter()

    class ProxyHandler(harness.SilentRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            attempt_counts[body] += bool(body)
            upstream = http.client.HTTPConnection("127.0.0.1", node_port)
            forwarded_body = b"" if attempt_counts[body] == 2 and not IS_CONTROL else body
            upstream.request(self.command, self.path, forwarded_body, {**self.headers, "Content-Length": str(len(forwarded_body))})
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
    endpoint = start_lossy_proxy(cluster.client_ports[1])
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
