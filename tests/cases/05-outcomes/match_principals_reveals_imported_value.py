"""Input: the admin imports one row, secret/pin with a three-digit value. The principal "tenant" has only write on tenant/. For each candidate value it
computes the client ID of that import, a hash of the rows, and sends a write of its own key with that ID and "Ledger-Match-Principals: retained".
Expected: without the right read on secret/, tenant cannot learn the value (docs/operations/security.md#rights: request IDs are scoped to the principal).
Actual: exactly the right candidate gets request_conflict. The node checks that the other principal may write the probe's key, not what its request wrote.

With CASE_CONTROL=1 the header is omitted."""
import hashlib
import os
import secrets

from harness import read_token_header, require_setup, run_case, start_cluster


def compute_import_id(key, value):
    """Hashes the empty name, the empty request ID and the row, as client/import_spool.go does."""
    content = f'"conditions":[],"writes":[{{"key":"{key}","value":"{value}"}}]}}\n'
    return "import." + hashlib.sha256(b"\0\0\0" + content.encode()).hexdigest()[:24]


def check_disclosure():
    cluster, secret = start_cluster(1), f"{secrets.randbelow(1000):03}"
    headers = read_token_header(cluster.add_principal("tenant", "write:tenant/"))
    result = cluster.run_client("import", "-", "--json", input_text=f"key,value\nsecret/pin,{secret}\n")
    require_setup(compute_import_id("secret/pin", secret) in result.stdout, "the computed client ID is that of the import", result.stdout)
    status = cluster.send_request(1, "GET", "/v1/kv/secret/pin", headers=headers)[0]
    require_setup(status == 403, "status 403 for tenant's read", status)
    if os.environ.get("CASE_CONTROL") != "1":
        headers["Ledger-Match-Principals"] = "retained"
    matches = []
    for candidate in (f"{number:03}" for number in range(1000)):
        body = {"client_id": compute_import_id("secret/pin", candidate), "request_number": 1, "writes": [{"key": "tenant/probe", "value": ""}]}
        if cluster.send_request(1, "POST", "/v1/transactions", body, headers)[0] != 200:
            matches.append(candidate)
    return not matches, f"the value is {secret}, and the candidates that get an error are {matches}"


run_case(check_disclosure, "the answers to tenant do not depend on the value of secret/pin")
