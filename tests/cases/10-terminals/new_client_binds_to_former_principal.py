"""Input: while node 3 is stopped, the admin revokes a principal and gives its common name to a new one. Node 3 restarts alone.
A new Python client with that certificate attempts a write through node 3, which times out. The other nodes then start.
Expected: the client's next write commits. No request of this client was submitted under the former principal.
Actual: it gets unauthenticated, because node 3 answered the query "Ledger-Principal: ?" with the former name, which the client keeps.

CASE_CONTROL=1 stops node 3 after the change."""
import os
import shutil
import sys

from harness import CLIENT_AUTH, Certificate, create_directory, require_setup, run_case, start_cluster, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


def get_write_failure(client):
    try:
        client.commit_transaction(Transaction([Add("counter", 1)]))
    except LedgerError as error:
        return error
    return None


def check_writes():
    authority, directory = Certificate("ca"), create_directory("terminal")
    cluster, certificate = start_cluster(3, *authority.get_ca_flags()), Certificate("crane", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    (directory / "endpoints").write_text(f"https://127.0.0.1:{cluster.client_ports[3]}\n")
    cluster.run_client("principal", "add", "crane", "--grant=read,write", "--common-name=crane")
    cluster.wait_until_signed()
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.stop_nodes(3)
    cluster.run_client("principal", "revoke", "crane")
    cluster.run_client("principal", "add", "crane-2", "--grant=read,write", "--common-name=crane")
    cluster.wait_until_signed()
    cluster.stop_nodes()
    cluster.start_nodes(3)
    require_setup(wait_until(lambda: cluster.send_request(3, "GET", "/healthz")[0] == 200, 20), "node 3 responds", cluster.read_log(3)[-400:])
    with Client(load_credentials(directory), timeout=8) as client:
        require_setup(get_write_failure(client), "no commit without a majority", "a commit")
        cluster.start_nodes(1, 2)
        cluster.require_ready(1, 2, 3)
        failure = get_write_failure(client)
    return failure is None, str(failure or "it commits")


run_case(check_writes, "the write after the outage commits")
