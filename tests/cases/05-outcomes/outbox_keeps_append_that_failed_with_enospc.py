"""An outbox append that fails with ENOSPC at its sync stays in the log and executes, so the repeated append executes twice.

Input: an outbox on ext4 with default options, on a thinly provisioned loop device whose pool is full. An append of 40 entries, each of which
adds 1 to a counter, fails with "no space left on device". The pool is enlarged. The program opens the outbox again, repeats the append
and flushes. This runs once with the Python client and once with the Go client.
Expected: docs/reference/outbox.md: "A full disk fails the append and changes nothing", so the counter is 40.
Actual: the counter is 80. Only a failed write is truncated; records whose sync failed stay, and the next open takes them.
CASE_CONTROL=1 fills the file system instead of the pool, so that the write fails with the same errno. The case needs root, unshare, a loop
device, mkfs.ext4 and go."""
import os
import shutil
import subprocess
import sys

import harness

PYTHON_SCANNER = """
import sys
sys.path.insert(0, "python")
from ledgerkv import Add, Client, Outbox, OutboxEntry, Transaction, load_credentials
credentials, directory, prefix, entry_count = sys.argv[1:]
with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
    if prefix == "flush":
        outbox.flush_entries(lambda result: None)
    else:
        outbox.append_entries([OutboxEntry(Transaction([Add(prefix, 1)])) for index in range(int(entry_count))])
"""
GO_SCANNER = """
package main

import (
	"context"
	"log"
	"os"
	"strconv"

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
			entries[index].Transaction.Writes = []client.Write{{Key: os.Args[3], Add: &client.Addition{Delta: 1}}}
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

    run_scanner("flush")
    run_tool("umount", volume)  # Releases the blocks that ext4 has preallocated.
    run_tool("mount", "-o", "loop", image_path, volume)
    if os.environ.get("CASE_CONTROL"):
        filler_path = volume / "filler"
        run_tool("fallocate", "-l", "64M", filler_path, check=False)
    else:
        filler_path = pool / "filler"
        run_tool("fstrim", volume)  # Returns the file system's free blocks to the pool.
        run_tool("fallocate", "-l", shutil.disk_usage(pool).free, filler_path)
    failed = run_scanner(name, 40, check=False)
    harness.require_setup("no space left" in failed.stderr.lower(), "the append fails with ENOSPC", harness.format_result(failed))
    filler_path.unlink()
    run_scanner(name, 40)
    run_scanner("flush")
    counter = cluster.get_value(name)
    return counter == "40", f"{name}: the first append has {harness.format_result(failed)}, and the counter is {counter}"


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
    harness.run_case(check_behavior, "an append that fails on a full disk changes nothing, so each counter is 40")
