"""Input: another program writes a credential once to a named pipe. It is the --key-file of "get --timeout=2s", and then the ca.crt of a Python client with timeout=2.
Expected: both read the value, or fail within their timeout. The Python client of commit 1ef112a reads it.
Actual: each opens the pipe again for its handshake, without a deadline, and never returns. The fix of ca_file_fifo_blocks_client covers only the Go client's CA file.

With CASE_CONTROL=1 both files are regular ones."""
import os
import subprocess
import sys
import threading

from harness import format_result, run_case, run_command, start_cluster

PYTHON_PROGRAM = """import sys
sys.path.insert(0, "python")
from ledgerkv import Client, load_credentials
print(Client(load_credentials(sys.argv[1]), timeout=2).get_item("key").value)"""


def replace_with_fifo(path):
    if not os.environ.get("CASE_CONTROL"):
        content = path.read_text()
        path.unlink()
        os.mkfifo(path, 0o600)
        threading.Thread(target=path.write_text, args=[content], daemon=True).start()


def check_clients():
    cluster = start_cluster(1)
    cluster.put_value("key", "1")
    go_directory, python_directory = cluster.directory / "gate-17", cluster.add_principal("gate-18", "read")
    cluster.run_client("principal", "add", "gate-17", "--grant", "read", "--certificate", "--output-dir", go_directory)
    replace_with_fifo(go_directory / "client.key")
    result = run_command("get", "key", "--credentials", go_directory, "--cert-file", go_directory / "client.crt", "--key-file", go_directory / "client.key",
                         "--timeout=2s", check=False, kill_after=12)
    outcomes = {"get": "no exit within 12 s" if result.returncode == -9 else format_result(result)}
    replace_with_fifo(python_directory / "ca.crt")
    try:
        outcomes["Python"] = format_result(subprocess.run([sys.executable, "-B", "-c", PYTHON_PROGRAM, python_directory], capture_output=True, text=True, timeout=12))
    except subprocess.TimeoutExpired:
        outcomes["Python"] = "no exit within 12 s"
    return "no exit within 12 s" not in outcomes.values(), str(outcomes)


run_case(check_clients, "both clients end")
