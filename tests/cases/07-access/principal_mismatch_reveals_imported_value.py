"""Input: the principal "office" is admitted by a common name, and imports one row, secret/pin with a three-digit value. Another certificate with that
common name has always been pinned to "monitor", which has only read on public/. For each candidate value, it sends a write with the client ID of that
import, a hash of the rows, and "Ledger-Principal: office".
Expected: the answers do not depend on the value (docs/operations/security.md#rights: only a writer of the same key can ask, and only for an ID of an outbox's form).
Actual: exactly the right candidate gets the outcome unknown. The node counts the certificate as a former holder, and checks neither rights nor the ID's form.

With CASE_CONTROL=1 the certificate of "monitor" has another common name."""
import hashlib
import os
import secrets
import shutil

from harness import CLIENT_AUTH, Certificate, create_directory, create_tls_context, require_setup, run_case, run_command, send_http_request, start_cluster


def compute_import_id(key, value):
    """Hashes the empty name, the empty request ID and the row, as client/import_spool.go does."""
    content = f'"conditions":[],"writes":[{{"key":"{key}","value":"{value}"}}]}}\n'
    return "import." + hashlib.sha256(b"\0\0\0" + content.encode()).hexdigest()[:24]


def check_disclosure():
    authority, directory, secret = Certificate("ca"), create_directory("office"), f"{secrets.randbelow(1000):03}"
    cluster, office = start_cluster(1, *authority.get_ca_flags()), Certificate("office", authority, [CLIENT_AUTH])
    monitor = Certificate("other" if os.environ.get("CASE_CONTROL") == "1" else "office", authority, [CLIENT_AUTH])
    cluster.run_client("principal", "add", "monitor", "--grant=read:public/", "--pin-cert", monitor.path)
    cluster.run_client("principal", "add", "office", "--grant=read,write", "--common-name=office")
    for source, name in ((authority.path, "ca.crt"), (office.path, "client.crt"), (office.key_path, "client.key")):
        shutil.copy(source, directory / name)
    result = run_command("import", "-", "--json", "--credentials", directory, *cluster.get_endpoint_flags(1), input_text=f"key,value\nsecret/pin,{secret}\n")
    require_setup(compute_import_id("secret/pin", secret) in result.stdout, "the computed client ID is that of the import", result.stdout)
    port, context = cluster.client_ports[1], create_tls_context(authority.path, monitor.path, monitor.key_path)
    status = send_http_request(port, "GET", "/v1/kv/secret/pin", tls_context=context)[0]
    require_setup(status == 403, "status 403 for monitor's read", status)
    candidates_by_outcome = {}
    for candidate in (f"{number:03}" for number in range(1000)):
        body = {"client_id": compute_import_id("secret/pin", candidate), "request_number": 1, "writes": [{"key": "probe", "value": ""}]}
        status, content = send_http_request(port, "POST", "/v1/transactions", body, {"Ledger-Principal": "office"}, context)
        candidates_by_outcome.setdefault((status, content.get("outcome")), []).append(candidate)
    return len(candidates_by_outcome) == 1, f"the value is {secret}, and " + ", ".join(f"{len(found)} candidates from {found[0]} get {outcome}" for outcome, found in candidates_by_outcome.items())


run_case(check_disclosure, "the answers to monitor do not depend on the value of secret/pin")
