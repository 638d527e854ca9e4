"""Input: the only survivor lost the unsynced end of its open chunk in a power loss, and its wal/MANIFEST is empty. Every segment is intact.
Expected: recover keeps the acknowledged write that is in a segment, or fails without --accept-loss.
Actual on 1ef112a: it drops the whole log, and exits with status 0.

With CASE_CONTROL=1 the manifest stays intact."""
import os

from harness import format_result, require_setup, run_case, run_command, start_cluster


def check_recovery():
    cluster = start_cluster(3, "--insecure")
    cluster.put_value("container", "held by A")
    cluster.wait_until_signed()
    data_directory = cluster.get_data_directory(1)
    open_chunk, = (data_directory / "ledger").glob("*.open")
    retained_bytes = open_chunk.stat().st_size
    cluster.put_value("container", "held by B")
    cluster.wait_until_signed()
    cluster.kill_nodes()

    os.truncate(open_chunk, retained_bytes)
    if os.environ.get("CASE_CONTROL") != "1":
        os.truncate(data_directory / "wal/MANIFEST", 0)
    result = run_command("recover", data_directory, *cluster.get_trust_flags(), "--insecure", "--output-dir", cluster.directory / "restored",
                         *cluster.member_flags, check=False)
    if result.returncode != 0:
        require_setup("--accept-loss" in result.stderr, "a recovery, or a refusal that names --accept-loss", format_result(result))
        return True, f"recover has {format_result(result)}"
    cluster.start_restored_cluster()
    value = cluster.get_value("container")
    return value == "held by B", f"exit status 0; the key has the value {value!r}"


run_case(check_recovery, "the write is kept, or recover refuses")
