#!/usr/bin/python3
"""An outbox entry executes after a lossy promotion, although a client of release 0.3.0 has shown its refusal to the program.

Input: This release's Python outbox writes the batch of a handoff while the node is down. The standby stops, and another writer moves the container.
The client of 0.3.0 opens the directory, and crashes in its handler, which has the refusal. The cluster is lost, the standby is promoted with --accept-loss,
and this release's client flushes. With CASE_CONTROL=1 the crashing client is of this release.

Expected: The handoff does not execute, since nothing refused may show.

Actual: The batch still counts as undisclosed, so it gets the successor's tag and commits.
"""
import contextlib
import os
import subprocess
import sys
import time

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, RequireValue, Transaction, load_credentials

RELEASE_COMMIT = "0d5f3ecf"
CRASHING_PROGRAM = """
import os, sys
sys.path.insert(0, sys.argv[1])
from ledgerkv import Client, Outbox, load_credentials
def handle_result(result):
    print(result.failure and result.failure.code, flush=True)
    os._exit(0)
Outbox(Client(load_credentials(sys.argv[2])), sys.argv[3]).flush_entries(handle_result)
"""


def extract_previous_client():
    directory, archive = harness.create_directory("client"), subprocess.run(["git", "archive", RELEASE_COMMIT, "python/ledgerkv"], capture_output=True)
    harness.require_setup(archive.returncode == 0, f"the commit {RELEASE_COMMIT}", archive.stderr)
    subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
    return directory / "python"


def check_behavior():
    cluster, standby, directory, results = harness.start_cluster(1), harness.Cluster(1), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("gate", "read,write")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    outbox = Outbox(Client(load_credentials(credentials), timeout=2), directory)
    outbox.append_transaction(Transaction([Put("container/1", b"ship")]))
    outbox.flush_entries(lambda result: None)
    header, tls_context = harness.read_token_header(credentials), harness.create_tls_context(credentials / "ca.crt")
    status, _ = harness.send_http_request(standby.client_ports[1], "GET", "/v1/kv/container/1", None, header, tls_context)
    harness.require_setup(status == 200, "the standby has the first entry", status)
    standby.stop_nodes(1)
    cluster.kill_nodes()
    outbox.append_transaction(Transaction([Put("container/1", b"yard")], [RequireValue("container/1", b"ship")]))
    with contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    outbox.close()
    cluster.start_all_nodes()
    cluster.put_value("container/1", "truck")
    library = "python" if os.environ.get("CASE_CONTROL") == "1" else extract_previous_client()
    crashed = subprocess.run([sys.executable, "-B", "-c", CRASHING_PROGRAM, library, credentials, directory], capture_output=True, text=True, timeout=40)
    harness.require_setup(crashed.stdout.strip() == "condition_failed", "the handler sees the refusal", crashed)
    cluster.kill_nodes()
    standby.start_nodes(1)
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    harness.require_setup(harness.wait_until(lambda: harness.run_command(*arguments, check=False).returncode == 0, 30, 1), "the standby is promoted", None)
    standby.require_ready(1)
    outbox, deadline = Outbox(Client(load_credentials(credentials), timeout=2), directory), time.monotonic() + 30
    while not results and time.monotonic() < deadline:
        with contextlib.suppress(LedgerError):
            outbox.flush_entries(results.append)
    outcomes, holder = [result.failure.code if result.failure else "committed" for result in results], standby.get_value("container/1")
    return outcomes == ["ledger_restored"] and holder == "ship", f"{outcomes}, and the holder is {holder!r}"


harness.run_case(check_behavior, "the refused handoff gets ledger_restored, and does not execute")
