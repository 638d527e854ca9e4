"""Input: three nodes, and a scanner with a valid certificate from "principal add --certificate". The wall clock of one follower jumps back by two days.
The scanner's outbox, which knows all three nodes and prefers that follower, sends one entry. "ledgerkv get" then runs 20 times with the same credentials.
Expected: all calls succeed, since jumps of any clocks are in the fault model and two nodes with correct clocks accept the certificate.
Actual: the follower stays ready and answers 401, which clients take as final. The outbox stops with unauthenticated, and about a third of the commands fail.
CASE_CONTROL=1 leaves all clocks correct. CASE_CLOCK_OFFSET=172800 moves the clock past the expiry instead. The case needs Linux on x86-64."""
import os
import sys
import time

from harness import run_case, run_command, start_cluster

sys.path[:0] = ["python", "tests/cases/01-store"]
from ledgerkv import Client, LedgerError, Outbox, Put, Transaction, load_credentials
from slow_clock_backdates_records_clock import set_clock_offset

COMMAND_COUNT = 20


def check_behavior():
    cluster, failure = start_cluster(3), None
    credentials_directory = cluster.directory / "scanner"
    cluster.run_client("principal", "add", "scanner", "--grant", "read,write", "--certificate", "--valid-days", "1", "--output-dir", credentials_directory)
    cluster.wait_until_signed()
    follower_id = next(node_id for node_id in cluster.node_ids if node_id != cluster.get_status()["leader_id"])
    set_clock_offset(cluster.processes[follower_id].pid, 0 if os.environ.get("CASE_CONTROL") else int(os.environ.get("CASE_CLOCK_OFFSET", -2 * 86400)))
    time.sleep(5)
    endpoint = f"https://127.0.0.1:{cluster.client_ports[follower_id]}"
    with Client(load_credentials(credentials_directory), preferred_endpoint=endpoint) as client, Outbox(client, cluster.directory / "outbox") as outbox:
        outbox.append_transaction(Transaction([Put("container/1", b"yard")]))
        try:
            outbox.flush_entries(lambda _: None)
        except LedgerError as error:
            failure = str(error)[:200]
    failure_count = sum(run_command("get", "marker", "--credentials", credentials_directory, check=False).returncode != 0 for _ in range(COMMAND_COUNT))
    return failure is None and failure_count == 0, (
        f"outbox error: {failure}; {failure_count} of {COMMAND_COUNT} commands fail; /readyz of the follower gives {cluster.send_request(follower_id, 'GET', '/readyz')[0]}, "
        f"and its alarms are {cluster.get_status(follower_id).get('alarms')}")


run_case(check_behavior, "one wrong clock of three fails no call of a client with a valid certificate")
