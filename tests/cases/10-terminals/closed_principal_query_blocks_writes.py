"""Input: nginx routes /v1/transactions and /healthz, and closes the connection of any other request. "ledgerkv put" and a Python client write through it with a token.
Expected: both writes commit, as with the clients of 0.2.0-dev.
Actual: both time out, because a connection that closes during /v1/whoami does not select the fallback query.

With CASE_CONTROL=1, nginx answers other requests with status 404."""
import os
import shutil
import sys

from harness import create_directory, format_result, require_setup, reserve_port, run_case, run_command, send_http_request, start_cluster, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


def check_writes():
    require_setup(shutil.which("nginx"), "nginx in PATH", None)
    cluster, directory, port = start_cluster(1), create_directory("nginx"), reserve_port()
    default_status = 404 if os.environ.get("CASE_CONTROL") == "1" else 444
    temporary_paths = "".join(f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    routes = "".join(f"location {path} {{ proxy_pass https://127.0.0.1:{cluster.client_ports[1]}; }}" for path in ("/v1/transactions", "/healthz"))
    (directory / "nginx.conf").write_text(f"""daemon off; master_process off; pid {directory}/pid; events {{}}
        http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{port}; {routes} location / {{ return {default_status}; }} }} }}""")
    start_process(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
    require_setup(wait_until(lambda: send_http_request(port, "GET", "/healthz")[0] == 200, 10), "nginx routes /healthz", None)
    credentials_directory = cluster.add_principal("gate", "read,write")
    (credentials_directory / "endpoints").write_text(f"http://127.0.0.1:{port}\n")
    result = run_command("put", "key", "value", "--credentials", credentials_directory, "--timeout=3s", check=False)
    failures = [format_result(result)] if result.returncode else []
    try:
        with Client(load_credentials(credentials_directory), timeout=3) as client:
            client.commit_transaction(Transaction([Add("counter", 1)]))
    except LedgerError as error:
        failures.append(f"Python: {error}")
    return not failures, f"{len(failures)} of 2 writes fail: {failures}"


run_case(check_writes, "every write commits")
