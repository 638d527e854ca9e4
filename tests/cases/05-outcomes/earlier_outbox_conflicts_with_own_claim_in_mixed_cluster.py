"""An outbox of release 0.2.0-dev that was never copied stops with outbox_copied after one restore, during a rolling upgrade.

Input: the Python client of 0.2.0-dev appends three entries, and the cluster is restored. Node 1 runs 0.2.0-dev, and a round-robin proxy
alternates between nodes 1 and 2. The client sends its backlog, and its handler fails. Node 1 is upgraded, and the same client continues.
Expected: a repeated result has the same outcome, here a commit (docs/outbox.md#after-a-crash).
Actual: node 1 answered the retired tag without a claim, and node 2 made an ordinary claim for the current tag.
The unclassified claim of the repeated first attempt conflicts with it, so the outbox stops at an entry that has committed.

The case needs LEDGERKV_TEST_VERSION_2_BINARY, and commit 1ef112a in the checkout's history. --control or CASE_CONTROL=1 upgrades node 1 first."""
import http.client
import itertools
import os
import subprocess
import sys

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
EARLIER_COMMIT = "1ef112a"
TERMINAL_PROGRAM = """
import sys
from ledgerkv import *
def handle_result(result):
    print(result.failure.code if result.failure else "committed")
    if sys.argv[6] == "fail":
        sys.exit()
with Client(Credentials([sys.argv[1]], token=sys.argv[2], ledger_id=sys.argv[3]), discover_members=False) as client, Outbox(client, sys.argv[4]) as outbox:
    for _ in range(int(sys.argv[5])):
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
    try:
        if sys.argv[6] != "offline":
            outbox.flush_entries(handle_result)
    except LedgerError as error:
        print(error.code)
"""


def start_round_robin_proxy(cluster):
    """Returns the URL of a proxy that sends writes alternately to nodes 1 and 2, and reads to node 2."""
    node_ids = itertools.cycle([1, 2])

    class ProxyHandler(harness.SilentRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            port = cluster.client_ports[next(node_ids) if body else 2]
            upstream = http.client.HTTPSConnection("127.0.0.1", port, context=harness.create_tls_context(cluster.config_directory / "admin/ca.crt"))
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            content = response.read()
            upstream.close()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    return f"http://127.0.0.1:{harness.start_http_server(ProxyHandler)}"


def check_behavior():
    cluster, directory, earlier_directory = harness.start_cluster(3), harness.create_directory("outbox"), harness.create_directory("client")
    archive = subprocess.run(["git", "archive", EARLIER_COMMIT, "python/ledgerkv"], capture_output=True)
    harness.require_setup(archive.returncode == 0, f"commit {EARLIER_COMMIT}", archive.stderr)
    subprocess.run(["tar", "-x", "-C", earlier_directory], input=archive.stdout, check=True)
    token = (cluster.add_principal("scanner", "read,write:yard/") / "token").read_text().strip()
    endpoint, current_binary = start_round_robin_proxy(cluster), sys.argv[1]

    def run_terminal(append_count, mode):
        return subprocess.run([sys.executable, "-B", "-c", TERMINAL_PROGRAM, endpoint, token, cluster.get_ledger_id(), directory, str(append_count), mode],
                              env={"PYTHONPATH": str(earlier_directory / "python")}, stdout=subprocess.PIPE, text=True, check=True).stdout.split()

    def restart_first_node(binary):
        cluster.stop_nodes(1)
        sys.argv[1] = binary
        cluster.start_nodes(1)
        sys.argv[1] = current_binary
        cluster.require_ready(*cluster.node_ids)

    cluster.wait_until_signed()
    run_terminal(3, "offline")
    cluster.run_restore(cluster.create_backup())
    cluster.start_restored_cluster()
    restart_first_node(current_binary if IS_CONTROL else os.environ["LEDGERKV_TEST_VERSION_2_BINARY"])
    outcomes = run_terminal(0, "fail")
    harness.require_setup(outcomes == ["committed"], "a commit", outcomes)
    restart_first_node(current_binary)
    outcomes, count = run_terminal(0, "succeed"), cluster.get_value("yard/count")
    return outcomes == ["committed"] * 3 and count == "3", f"the outcomes are {outcomes}, and the counter is {count}"


harness.run_case(check_behavior, "three commits, and the counter is 3")
