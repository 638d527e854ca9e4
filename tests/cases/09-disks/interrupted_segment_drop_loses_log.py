"""A kill or a full disk during the drop of a damaged summarized WAL segment leaves that segment in the log without its summary.

Input: three nodes. Node 3 is down during 6 MB of writes, so its peers retain summarized segments. One such segment of node 1 is damaged. Node 2 fails,
and node 3 returns. Node 1 is killed as it creates wal/MANIFEST.tmp to drop the segment, and restarts.
Expected: node 1 drops the segment, whose entries its store holds (docs/reference/guarantees.md#storage-faults), and a write commits.
Actual: Trim removes the summary before it replaces the manifest, so the next Open scans the segment. After invalid bytes node 1 discards every later entry and
rejoins; after EIO it waits for a ready peer. No write commits until node 2 returns.
CASE_DAMAGE selects "eio" (default) or "byte". CASE_INTERRUPTION selects "kill" (default) or "full", a full tmpfs for some seconds, which needs root and unshare.
The case needs strace. --control or CASE_CONTROL=1 kills node 1, or fills its disk, after the drop."""
import contextlib
import os
import shutil
import subprocess
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
IS_UNREADABLE = os.environ.get("CASE_DAMAGE", "eio") == "eio"
FILLS_DISK = os.environ.get("CASE_INTERRUPTION") == "full"
if FILLS_DISK and not os.environ.get("CASE_IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--mount", "--propagation=private", sys.executable, *sys.argv], {**os.environ, "CASE_IN_NAMESPACE": "1"})
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def build_strace_command(failing_path, manifest_path=None):
    """Returns a command that fails each read of failing_path, and delays each openat of manifest_path by 8 s."""
    command = ["strace", "-qq", "-f", "-o", os.devnull, f"--trace-path={failing_path}"]
    if IS_UNREADABLE:
        command.append("--inject=pread64,read:error=EIO")
    if manifest_path:
        command += [f"--trace-path={manifest_path}", "--inject=openat:delay_enter=8s"]
    return command


def fill_disk_until(directory, predicate):
    with contextlib.suppress(OSError), open(directory / "filler", "wb", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass
    harness.require_setup(predicate(), "node 1 reads the damaged segment", os.listdir(directory / "wal"))
    time.sleep(2)
    (directory / "filler").unlink()


def check_cluster(cluster):
    directory = cluster.get_data_directory(1)
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    for _ in range(60):
        is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/document", b"v" * 100_000)[0] == 200, 15)
        harness.require_setup(is_written, "a write commits within 15 s", cluster.get_status())
    cluster.wait_until_signed()
    # The restart empties the cache of entries. The fault follows the scrub of that start.
    cluster.stop_nodes(1)
    summary_paths = sorted(directory.glob("wal/*.summary"))
    harness.require_setup(summary_paths, "a summarized segment", os.listdir(directory / "wal"))
    segment_path = summary_paths[0].with_suffix("")
    # strace selects by path. The link keeps the errors with this file, since a later segment may get its name.
    failing_path = shutil.move(segment_path, cluster.get_node_directory(1) / "failing.segment").resolve()
    segment_path.symlink_to(failing_path)
    cluster.start_nodes(1)
    cluster.require_ready(1)
    time.sleep(8)
    cluster.wait_until_signed()
    if not IS_UNREADABLE:
        harness.invert_byte(failing_path, 300_000)
    manifest_path = None if IS_CONTROL or FILLS_DISK else directory / "wal/MANIFEST.tmp"
    tracer = harness.start_process([*build_strace_command(failing_path, manifest_path), "-p", cluster.processes[1].pid])
    time.sleep(1)
    harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.kill_nodes(2)

    def trigger_drop():
        if 3 not in cluster.processes:
            cluster.start_nodes(3)
        return harness.wait_until(lambda: "dropped damaged log entries" in cluster.read_log(1), 20)

    if IS_CONTROL or not FILLS_DISK:
        harness.require_setup(trigger_drop(), "node 1 reads the damaged segment", cluster.read_diagnostics(1)[-400:])
        time.sleep(2)
    if FILLS_DISK:
        fill_disk_until(directory, trigger_drop)
    else:
        harness.require_setup(IS_CONTROL or segment_path.is_symlink(), "the drop is incomplete", os.listdir(directory / "wal"))
        cluster.kill_nodes(1)
        command = [*build_strace_command(failing_path), "-D", os.path.abspath(sys.argv[1]), "serve", "--config", cluster.get_node_directory(1) / "config.toml",
                   "--data-dir", directory, "--runtime-dir", cluster.get_runtime_directory(1)]
        with open(cluster.get_log_path(1), "ab") as log_file:
            cluster.processes[1] = harness.start_process(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    has_committed = harness.wait_until(lambda: any(cluster.send_request(node_id, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200 for node_id in (1, 3)), 40, 0.5)
    return has_committed, f"a write commits within 40 s: {has_committed}; node 1 reports: {cluster.get_status(1).get('detail')}"


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=10")
    with contextlib.ExitStack() as cleanup:
        if FILLS_DISK:
            directory = cluster.get_data_directory(1)
            directory.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", directory], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", directory])
        return check_cluster(cluster)


harness.run_case(check_behavior, "two connected nodes of three, one with every committed entry, accept a write")
