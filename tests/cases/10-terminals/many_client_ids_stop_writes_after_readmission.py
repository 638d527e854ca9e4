"""Input: the Python client of a gateway commits one write for each of 4,000 terminals, with the terminal's name as client ID and the terminal's own
request number. While it is idle, the gateway is readmitted under another name. Each terminal then sends its next request, twice if it fails.
Expected: every write commits, as with the client of 0.2.0-dev. The request IDs are new, so they cannot be duplicates.
Actual: about 3% get unauthenticated with the outcome unknown although they were never submitted, and so does each repetition.
The client identifies a client ID by 16 bits of its hash, and binds every number up to the highest of that hash to the former principal.

CASE_CONTROL=1 changes no principal."""
import concurrent.futures
import os
import random
import shutil
import sys

from harness import CLIENT_AUTH, Certificate, create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Put, RequestId, Transaction, load_credentials

TERMINAL_COUNT = 4000


def commit_requests(client, request_ids):
    """Returns the request IDs that failed, with their errors."""
    def commit_request(request_id):
        try:
            client.commit_transaction(Transaction([Put(request_id.client_id, b"yard")]), request_id=request_id)
        except LedgerError as error:
            return f"{error.code} with the outcome {error.outcome}"

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        return {request_id: error for request_id, error in zip(request_ids, executor.map(commit_request, request_ids)) if error}


def check_writes():
    authority, directory, generator = Certificate("ca"), create_directory("gateway"), random.Random(1)
    cluster, certificate = start_cluster(1, *authority.get_ca_flags()), Certificate("gateway", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    (directory / "endpoints").write_text(f"https://127.0.0.1:{cluster.client_ports[1]}\n")
    cluster.run_client("principal", "add", "gateway", "--grant=read,write", "--common-name=gateway")
    request_ids = [RequestId(f"scanner-{generator.getrandbits(48):012x}", generator.randrange(1, 100_000)) for _ in range(TERMINAL_COUNT)]
    with Client(load_credentials(directory)) as client:
        failures = commit_requests(client, request_ids)
        require_setup(not failures, "the first writes commit", list(failures.values())[:1])
        if os.environ.get("CASE_CONTROL") != "1":
            cluster.run_client("principal", "revoke", "gateway")
            cluster.run_client("principal", "add", "gateway-2", "--grant=read,write", "--common-name=gateway")
        failures = commit_requests(client, [RequestId(request_id.client_id, request_id.number + 1) for request_id in request_ids])
        failures = commit_requests(client, list(failures))
    return not failures, f"{len(failures)} of {TERMINAL_COUNT} new writes fail twice: {set(failures.values())}"


run_case(check_writes, "every write commits")
