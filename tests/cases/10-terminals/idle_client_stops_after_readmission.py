"""Input: a Python client with a certificate commits a write. While it is idle, the admin revokes its principal and gives its common name to a new one.
Expected: its next two writes commit, as with the client of 0.2.0-dev. Their request IDs are new, so they cannot be duplicates.
Actual: both get unauthenticated, because the client keeps the first principal's name in Ledger-Principal.

CASE_CONTROL=1 changes no principal."""
import os
import shutil
import sys

from harness import CLIENT_AUTH, Certificate, create_directory, run_case, run_command, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


def check_writes():
    authority, directory, failures = Certificate("ca"), create_directory("terminal"), []
    cluster, certificate = start_cluster(1, *authority.get_ca_flags()), Certificate("crane", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    (directory / "endpoints").write_text(f"https://127.0.0.1:{cluster.client_ports[1]}\n")
    cluster.run_client("principal", "add", "crane", "--grant=read,write", "--common-name=crane")
    with Client(load_credentials(directory), timeout=3) as client:
        client.commit_transaction(Transaction([Add("counter", 1)]))
        if os.environ.get("CASE_CONTROL") != "1":
            cluster.run_client("principal", "revoke", "crane")
            cluster.run_client("principal", "add", "crane-2", "--grant=read,write", "--common-name=crane")
        run_command("put", "key", "value", "--credentials", directory)  # The credential is valid for a new client.
        for _ in range(2):
            try:
                client.commit_transaction(Transaction([Add("counter", 1)]))
            except LedgerError as error:
                failures.append(str(error))
    return not failures, f"{len(failures)} of 2 writes fail: {failures}"


run_case(check_writes, "every write commits")
