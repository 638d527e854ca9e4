"""`recover` asks for --accept-loss after damage to the unused part of a log segment.

Input: the last block of a stopped node's first segment is cut off. Every entry and the end marker precede that block.
Expected: the command passes over damage that it does not need (docs/operations/backup.md#damaged-sources).
Actual: it fails, and says that the survivor may have had later entries. With --accept-loss it keeps every write.
CASE_CONTROL=1 leaves the segment whole."""
import json
import os

from harness import format_result, parse_version, require_setup, run_case, run_command, start_cluster

BLOCK_BYTES = 4096


def check_recovery():
    cluster = start_cluster(1, "--insecure")
    version = cluster.wait_until_signed()
    cluster.stop_nodes()
    segment_path = min((cluster.get_data_directory(1) / "wal").glob("*.segment"))
    content = segment_path.read_bytes()
    require_setup(any(content[:BLOCK_BYTES]) and not any(content[-2 * BLOCK_BYTES:]), "a used segment that ends with two unused blocks", segment_path.name)
    if os.environ.get("CASE_CONTROL") != "1":
        os.truncate(segment_path, len(content) - BLOCK_BYTES)
    arguments = ["recover", cluster.get_data_directory(1), *cluster.get_trust_flags(), "--dry-run", "--json", "--output-dir", cluster.directory / "recovered"]
    kept_version = parse_version(json.loads(run_command(*arguments, "--accept-loss").stdout)["parent"]["transaction_id"])
    result = run_command(*arguments, check=False)
    return result.returncode == 0 and kept_version >= version, f"{format_result(result)}; --accept-loss keeps version {kept_version} of {version}"


run_case(check_recovery, "recover keeps every write without --accept-loss")
