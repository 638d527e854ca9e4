"""Input: HAProxy routes only /v1/ to the cluster, and so answers 503 for any other path. A client that knows the ledger ID writes through it.
Expected: the write commits, as with commit 1ef112a. The client needs /healthz only to correct a clock that is behind.
Actual: the client repeats GET /healthz until its timeout, and never sends the write.

With CASE_CONTROL=1 the proxy routes /healthz too."""
import os
import shutil
import subprocess

from harness import create_directory, format_result, require_setup, reserve_port, run_case, run_command, send_http_request, start_cluster, start_process, wait_until


def check_write():
    require_setup(shutil.which("haproxy"), "haproxy in PATH", "none")
    cluster, port, config_path = start_cluster(1, "--insecure"), reserve_port(), create_directory("proxy") / "haproxy.cfg"
    paths = "/v1/ /healthz" if os.environ.get("CASE_CONTROL") == "1" else "/v1/"
    config_path.write_text(f"""global
  maxconn 100
defaults
  mode http
  timeout connect 5s
  timeout client 30s
  timeout server 30s
frontend gateway
  bind 127.0.0.1:{port}
  use_backend ledger if {{ path_beg {paths} }}
backend ledger
  server node1 127.0.0.1:{cluster.client_ports[1]}
""")
    start_process(["haproxy", "-db", "-f", config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require_setup(wait_until(lambda: send_http_request(port, "GET", "/v1/status")[0] == 200, 10), "the proxy serves within 10 s", "no status 200")
    result = run_command("put", "key", "value", f"--endpoints=http://127.0.0.1:{port}", "--ledger-id", cluster.get_ledger_id(), "--timeout=3s", check=False)
    return result.returncode == 0, format_result(result)


run_case(check_write, "put has exit status 0")
