"""A disk that fills during `restore` makes it call an intact backup damaged, and advise a --to that loses writes.

Input: two intact runs of `backup --skip-history`, with an import of 12 MiB between them. The newest state is restored onto a file system of 6 MiB.
Expected: the command fails with ENOSPC, and gives no verdict on the source.
Actual: the newest snapshot counts as unusable. The command fails with "records are damaged or missing", and names a --to that
loses every write after the first run. With that flag it succeeds on the same disk.
The case needs root and unshare. CASE_CONTROL=1 makes the file system large enough."""
import os
import random
import subprocess
import sys

import harness


def check_behavior():
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.import_rows("early", 300)
    location = cluster.create_backup("--skip-history")
    cluster.run_client("import", "-", input_text="key,value\n" + "".join(f"late/{index},{random.randbytes(4096).hex()}\n" for index in range(1500)))
    cluster.run_client("backup", location, "--skip-history")
    volume = cluster.directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("200m" if os.environ.get("CASE_CONTROL") == "1" else "6m"), "tmpfs", volume], check=True)
    try:
        result = cluster.run_restore(location, output_name="volume/restored", check=False)
    finally:
        subprocess.run(["umount", volume], check=True)
    return "damaged" not in result.stderr and "--to" not in result.stderr, f"restore has {harness.format_result(result)}"


if __name__ == "__main__":
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
    harness.run_case(check_behavior, "restore succeeds, or fails without calling the backup damaged")
