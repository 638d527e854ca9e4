"""A client command whose --ca-file is a named pipe never ends, whatever its --timeout.

Input: one node with TLS. "get --ca-file FIFO --timeout=2s", where another program writes the CA to the FIFO once.
Expected: the command prints the value, as with commit 1ef112a.
Actual: each dial opens the file again, without a deadline, and the open blocks.

With CASE_CONTROL=1 the file is a regular one."""
import os
import threading

from harness import format_result, run_case, start_cluster


def check_behavior():
    cluster = start_cluster(1)
    cluster.put_value("key", "1")
    path, content = cluster.directory / "ca.pem", (cluster.config_directory / "admin/ca.crt").read_text()
    if os.environ.get("CASE_CONTROL"):
        path.write_text(content)
    else:
        os.mkfifo(path)
        threading.Thread(target=path.write_text, args=[content], daemon=True).start()
    result = cluster.run_client("get", "key", "--ca-file", path, "--timeout=2s", check=False, kill_after=15)
    return result.stdout == "1", "no exit within 15 s" if result.returncode == -9 else format_result(result)


run_case(check_behavior, "get prints the value")
