"""`recover` takes one EIO at an intact block of a write-ahead log for damage.

Input: node 3 is killed, and nodes 1 and 2 commit a write. Node 1 is lost. Node 2 has the write only in its log. `recover` runs under strace,
which fails one read of the block of that write with EIO.
Expected: the command repeats the read and keeps the write, with or without --accept-loss (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write.
The case needs strace. CASE_CONTROL=1 leaves out the failure."""
import re
import shutil

import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, VALUE, create_survivors, run_recover

BLOCK_BYTES = 4096


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster, version, segment_path = create_survivors()
    block_index, trace_path = segment_path.read_bytes().index(VALUE) // BLOCK_BYTES, cluster.directory / "trace"
    wrapper = ["strace", "-f", "-o", trace_path, "--trace=pread64", f"--trace-path={segment_path}"]
    if not IS_CONTROL:
        wrapper.append(f"--inject=pread64:error=EIO:when={block_index + 1}")

    def run_with_failed_read(flags):
        """Returns None if another read failed, since strace counts the calls of each thread."""
        result = run_recover(cluster, *flags, wrapper=wrapper)
        is_injected = re.search(rf", {block_index * BLOCK_BYTES}\) += -1 EIO", trace_path.read_text())
        return result if IS_CONTROL or is_injected else None

    kept_versions = []
    for flags in ([], ["--accept-loss"]):
        result = harness.wait_until(lambda: run_with_failed_read(flags), 25)
        harness.require_setup(result, f"a failed read of block {block_index}", "none")
        kept_versions.append(result[0])
    return min(kept_versions) >= version, f"without and with --accept-loss, recover keeps the versions {kept_versions} of {version}"


harness.run_case(check_behavior, "recover keeps the acknowledged write")
