"""Input: an insecure cluster, and clients with a token, which its nodes ignore. A Python client and "ledgerkv put" start their first write
while two of three nodes are down. The nodes return after 1 s, and the Python client then writes again.
Expected: all three writes commit (CLIENT-1, CORE-15).
Actual: one 503 selects the fallback query of the principal. Its answer names the principal "", which the clients' pattern does not match.
The calls fail at once with unauthenticated. The endpoint keeps the fallback, so the client's writes fail on a healthy cluster too.

CASE_CONTROL=1 stops no node."""
import concurrent.futures
import os
import sys
import time

from harness import create_directory, format_result, run_case, run_command, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials


def put_with_python(client):
    try:
        client.put_value("key", b"python")
    except LedgerError as error:
        return f"Python: {error}"


def put_with_command(credentials_directory):
    result = run_command("put", "key", "command", "--credentials", credentials_directory, "--timeout=10s", check=False)
    return f"put: {format_result(result)}" if result.returncode else None


def check_writes():
    cluster, directory = start_cluster(3, "--insecure"), create_directory("terminal")
    (directory / "token").touch(0o600)
    (directory / "token").write_text("token")
    (directory / "endpoints").write_text(cluster.get_endpoint_flags(1)[1] + "\n")
    stopped_ids = () if os.environ.get("CASE_CONTROL") == "1" else (2, 3)
    for node_id in stopped_ids:
        cluster.kill_nodes(node_id)
    time.sleep(2)
    with Client(load_credentials(directory), timeout=10) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        calls = [executor.submit(put_with_python, client), executor.submit(put_with_command, directory)]
        time.sleep(1)
        cluster.start_nodes(*stopped_ids)
        cluster.require_ready(*cluster.node_ids)
        failures = list(filter(None, [*(call.result() for call in calls), put_with_python(client)]))
    return not failures, f"{len(failures)} of 3 writes fail: {failures}"


if __name__ == "__main__":
    run_case(check_writes, "every write commits")
