"""Input: an offline scanner has its outbox on btrfs with mixed block groups and 5 MiB free. It appends entries of 20 kB until an append fails.
It then sends its backlog, and appends ten more. This runs with the Python client and with the Go client.
Expected: those appends succeed, because the file shrinks once the backlog is sent (docs/reference/outbox.md#costs).
Actual: the rename of the compaction finds no metadata space, so the log keeps its size, and appends fail until other space is freed.

CASE_CONTROL=1 uses ext4. The case needs root, unshare, a loop device, mkfs.btrfs, mkfs.ext4 and go."""
import os
import shutil
import sys

import harness
from outbox_that_filled_btrfs_cannot_send import GO_SCANNER, PYTHON_SCANNER, mount_volume, run_tool

FREE_BYTES, LATER_ENTRY_COUNT = 5 << 20, 10


def check_scanner(program):
    image_path, volume = harness.create_directory("image") / "disk.img", harness.create_directory("volume")
    run_tool("truncate", "-s", "120M", image_path)
    run_tool(*(["mkfs.ext4"] if os.environ.get("CASE_CONTROL") else ["mkfs.btrfs", "--mixed"]), "-q", image_path)
    mount_volume(volume, "-o", "loop", image_path)
    run_tool("fallocate", "-l", shutil.disk_usage(volume).free - FREE_BYTES, volume / "filler")
    run_tool("sync", "-f", volume)
    appended = run_tool(*program, volume / "outbox", 1000, check=False)
    harness.require_setup(appended.stdout and appended.returncode != 0, "the appends fill the volume", harness.format_result(appended))
    flushed = run_tool(*program, volume / "outbox", 0, check=False)
    later = run_tool(*program, volume / "outbox", LATER_ENTRY_COUNT, check=False)
    return flushed.stdout == appended.stdout and later.returncode == 0, (
        f"{len(flushed.stdout.split())} of {len(appended.stdout.split())} entries were sent, and then {len(later.stdout.split())} appends succeeded, "
        f"with {harness.format_result(later)}; the log has {(volume / 'outbox/outbox.log').stat().st_size} bytes")


def check_behavior():
    harness.require_setup(os.geteuid() == 0 and shutil.which("mkfs.btrfs"), "root and mkfs.btrfs", "one is missing")
    cluster, build_directory = harness.start_cluster(1), harness.create_directory("go")
    (build_directory / "main.go").write_text(GO_SCANNER)
    run_tool("go", "build", "-o", build_directory / "scanner", build_directory / "main.go")
    programs = {"python": [sys.executable, "-B", "-c", PYTHON_SCANNER], "go": [build_directory / "scanner"]}
    results = {name: check_scanner([*program, cluster.config_directory / "admin"]) for name, program in programs.items()}
    return all(passed for passed, _ in results.values()), "; ".join(f"{name}: {actual}" for name, (_, actual) in results.items())


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
harness.run_case(check_behavior, "an outbox that has sent its backlog accepts appends")
