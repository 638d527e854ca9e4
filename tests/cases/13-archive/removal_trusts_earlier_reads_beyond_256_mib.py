#!/usr/bin/env python3
"""A removal relies on earlier reads of the chunks beyond the first 256 MiB, and discards the last intact copy of one.

Input: four nodes without an archive hold 350 MB. The removal of node 4 makes them read every chunk. One byte of a late chunk then changes on nodes 1 and 2,
without a change of the file's size or time, as a failing disk does it. "member remove 3" follows.
Expected: the removal is refused, or node 1 or 2 has an intact copy when it succeeds (docs/reference/guarantees.md, Last copy).
Actual: node 3 is removed, and both remaining files are damaged.
CASE_CONTROL=1 alters a chunk within the first 256 MiB."""
import os

from harness import format_result, invert_byte, require_setup, run_case, run_command, start_cluster


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(4, "--insecure", "--chunk-size=8MiB")
    for batch_number in range(7):
        cluster.import_rows(f"rows/{batch_number}", 100, 500_000)
    cluster.wait_until_signed()
    run_command("member", "remove", 4, "--timeout=2m", *cluster.get_endpoint_flags(1))
    chunk_paths = sorted(cluster.get_data_directory(3).glob("ledger/*.chunk"))
    require_setup(len(chunk_paths) > 38, "over 38 chunks", len(chunk_paths))
    intact_path = chunk_paths[1 if os.environ.get("CASE_CONTROL") == "1" else -2]
    damaged_paths = [cluster.get_data_directory(node_id) / "ledger" / intact_path.name for node_id in (1, 2)]
    for path in damaged_paths:
        status = path.stat()
        invert_byte(path, status.st_size // 2)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    result = run_command("member", "remove", 3, "--timeout=2m", *cluster.get_endpoint_flags(1), check=False)
    intact_count = sum(path.read_bytes() == intact_path.read_bytes() for path in damaged_paths)
    return result.returncode != 0 or intact_count > 0, f"member remove has {format_result(result)}; nodes 1 and 2 have {intact_count} intact copies of {intact_path.name}"


run_case(check_behavior, "a refusal, or an intact copy on a remaining node")
