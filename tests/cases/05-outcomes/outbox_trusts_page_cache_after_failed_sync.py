"""After a failed sync, the reopened outbox trusts the page cache, so appends that return later are lost at the next reboot.

Input: an offline scanner has its outbox on ext4 with default options, on a thinly provisioned loop device. The pool is full during one
append of 40 scans, whose sync fails. The pool is enlarged, and the program opens the outbox again, as docs/reference/outbox.md says. It appends
20 more scans, and each append returns. The file system is unmounted cleanly and mounted again, as at a reboot. This runs once with the
Python client and once with the Go client.
Expected: the outbox opens, and all 25 entries whose appends returned execute.
Actual: Linux marked the unwritten pages clean, so the reopen read intact records and its sync wrote nothing. After the reboot the log has
zeros there. Every open fails with "the synced record at offset N is damaged", and none of the 25 entries is ever sent.
CASE_CONTROL=1 leaves free space in the pool. The case needs root, unshare, a loop device, mkfs.ext4 and go."""
import os
import shutil
import subprocess
import sys

import harness

PYTHON_SCANNER = """
import sys
sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, OutboxEntry, Put, Transaction, load_credentials
credentials, directory, prefix, entry_count = sys.argv[1:]
with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
    if prefix == "flush":
        outbox.flush_entries(lambda result: None)
    else:
        outbox.append_entries([OutboxEntry(Transaction([Put(f"{prefix}/{index}", b"v" * 100)])) for index in range(int(entry_count))])
"""
GO_SCANNER = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	options, err := client.LoadCredentials(os.Args[1])
	exitOnError(err)
	connection, err := client.New(options)
	exitOnError(err)
	outbox, err := connection.OpenOutbox(os.Args[2])
	exitOnError(err)
	if os.Args[3] == "flush" {
		exitOnError(outbox.Flush(context.Background(), func(client.OutboxResult) error { return nil }))
	} else {
		entryCount, _ := strconv.Atoi(os.Args[4])
		entries := make([]client.OutboxEntry, entryCount)
		for index := range entries {
			entries[index].Transaction.Writes = []client.Write{{Key: fmt.Sprint(os.Args[3], "/", index), Value: []byte(strings.Repeat("v", 100))}}
		}
		_, err = outbox.Append(entries...)
		exitOnError(err)
	}
	exitOnError(outbox.Close())
}
"""


def run_tool(*command, check=True):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    harness.require_setup(not check or result.returncode == 0, f"exit status 0 from {command[0]}", result.stderr[-400:])
    return result


def mount_volume(path, *arguments):
    run_tool("mount", *arguments, path)
    harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", path], stderr=subprocess.DEVNULL)


def check_scanner(cluster, name, program):
    pool, volume = harness.create_directory("pool"), harness.create_directory("volume")
    image_path = pool / "disk.img"
    mount_volume(pool, "-t", "tmpfs", "-o", "size=80M", "none")
    run_tool("truncate", "-s", "64M", image_path)
    run_tool("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image_path)
    run_tool("fallocate", "-l", "64M", image_path)
    mount_volume(volume, "-o", "loop", image_path)

    def run_scanner(prefix, entry_count=0, check=True):
        return run_tool(*program, cluster.config_directory / "admin", volume / "outbox", prefix, entry_count, check=check)

    run_scanner(f"{name}/confirmed/early", 5)
    run_tool("umount", volume)  # Releases the blocks that ext4 has preallocated.
    run_tool("mount", "-o", "loop", image_path, volume)
    run_tool("fstrim", volume)  # Returns the file system's free blocks to the pool.
    is_control = bool(os.environ.get("CASE_CONTROL"))
    if not is_control:
        run_tool("fallocate", "-l", shutil.disk_usage(pool).free, pool / "filler")
    failed = run_scanner(f"{name}/unconfirmed", 40, check=False)
    harness.require_setup((failed.returncode == 0) == is_control, "the append fails only on the full pool", harness.format_result(failed))
    (pool / "filler").unlink(missing_ok=True)
    for index in range(20):
        run_scanner(f"{name}/confirmed/late-{index}", 1)
    run_tool("umount", volume)
    run_tool("mount", "-o", "loop", image_path, volume)
    flushed = run_scanner("flush", check=False)
    executed_count = len(cluster.run_client("scan", f"{name}/confirmed/").stdout.splitlines())
    return executed_count == 25, (f"{name}: the append of 40 has {harness.format_result(failed)}; after the reboot {executed_count} of 25 confirmed "
                                  f"entries execute, and the flush has {harness.format_result(flushed)}")


def check_behavior():
    harness.require_setup(os.geteuid() == 0 and shutil.which("mkfs.ext4"), "root and mkfs.ext4", "one is missing")
    cluster, build_directory = harness.start_cluster(1), harness.create_directory("go")
    (build_directory / "main.go").write_text(GO_SCANNER)
    run_tool("go", "build", "-o", build_directory / "scanner", build_directory / "main.go")
    results = [check_scanner(cluster, "python", [sys.executable, "-B", "-c", PYTHON_SCANNER]), check_scanner(cluster, "go", [build_directory / "scanner"])]
    return all(passed for passed, _ in results), "; ".join(actual for _, actual in results)


if __name__ == "__main__":
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
    harness.run_case(check_behavior, "every entry whose append returned executes after a reboot")
