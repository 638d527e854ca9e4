"""A disk that fills during `restore --to` brings a revoked token back, and the command exits with status 0.

Input: two intact runs of `backup --skip-history`. Between them a principal is revoked, and 12 MiB are imported. The first run is restored
with --to, onto a file system of 6 MiB, which holds that state but not the later snapshot.
Expected: the command fails, or the revocation stays in force. It covers "every later record that the command can read: after --to, [...] in a
later snapshot" (docs/operations/backup.md#principals), and the source is intact and readable.
Actual: exit status 0. ENOSPC of the output directory counts as damage of the snapshot, gives only a warning, and the revoked token writes.
The case needs root and unshare. CASE_CONTROL=1 makes the file system large enough."""
import json
import os
import random
import shutil
import subprocess
import sys

import harness


def check_behavior():
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=100")
    token_header = harness.read_token_header(cluster.add_principal("stolen", "write"))
    cluster.import_rows("early", 300)
    location = harness.create_directory("backup")
    first_run = json.loads(cluster.run_client("backup", location, "--skip-history", "--json").stdout)
    cluster.import_rows("middle", 1000)
    cluster.run_client("principal", "revoke", "stolen")
    cluster.run_client("import", "-", input_text="key,value\n" + "".join(f"late/{index},{random.randbytes(4096).hex()}\n" for index in range(1500)))
    cluster.run_client("backup", location, "--skip-history")
    volume = cluster.directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("200m" if os.environ.get("CASE_CONTROL") == "1" else "6m"), "tmpfs", volume], check=True)
    try:
        result = cluster.run_restore(location, "--to", first_run["signed_version"], output_name="volume/restored", check=False)
        if result.returncode != 0:
            return "no space left" in result.stderr, harness.format_result(result)
        shutil.copytree(volume / "restored", cluster.directory / "restored")
    finally:
        subprocess.run(["umount", volume], check=True)
    cluster.start_restored_cluster()
    status = cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "container", "value": "taken"}]}, token_header)[0]
    return status == 401, f"a write with the revoked token gets status {status}; restore has {harness.format_result(result)}"


if __name__ == "__main__":
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
    harness.run_case(check_behavior, "restore fails on the full disk, or the token stays revoked")
