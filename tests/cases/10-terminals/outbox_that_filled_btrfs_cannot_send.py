"""An outbox that has filled its btrfs volume while offline cannot send its backlog.

Input: an offline scanner has its outbox on btrfs with default options and 3 MiB free. It appends entries of 20 kB until an append fails.
It then flushes five times, with a remount before each. This runs once with the Python client and once with the Go client.
Expected: every entry whose append returned gets its result, since an append keeps free the space that the sender needs.
Actual: on a copy-on-write file system each synced record costs new blocks, and not the 384 bytes that were reserved. The sender fails with
ENOSPC in the middle of the backlog, and so does every later flush.
CASE_CONTROL=1 uses ext4. The case needs root, unshare, a loop device, mkfs.btrfs, mkfs.ext4 and go."""
import os
import shutil
import subprocess
import sys

import harness

FREE_BYTES = 3 << 20
FLUSH_COUNT = 5
PYTHON_SCANNER = """
import sys
sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, Transaction, load_credentials
credentials, directory, entry_count = sys.argv[1:]
with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
    for _ in range(int(entry_count)):
        print(outbox.append_transaction(Transaction([Put("photo", b"v" * 20000)])), flush=True)
    if entry_count == "0":
        outbox.flush_entries(lambda result: print(result.sequence, flush=True))
"""
GO_SCANNER = """
package main

import (
	"bytes"
	"context"
	"fmt"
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
	entryCount, _ := strconv.Atoi(os.Args[3])
	for range entryCount {
		writes := []client.Write{{Key: "photo", Value: bytes.Repeat([]byte("v"), 20000)}}
		sequence, err := outbox.Append(client.OutboxEntry{Transaction: client.Transaction{Writes: writes}})
		exitOnError(err)
		fmt.Println(sequence)
	}
	if entryCount == 0 {
		exitOnError(outbox.Flush(context.Background(), func(result client.OutboxResult) error {
			_, err := fmt.Println(result.Sequence)
			return err
		}))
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


def check_scanner(program):
    image_path, volume = harness.create_directory("image") / "disk.img", harness.create_directory("volume")
    run_tool("truncate", "-s", "120M", image_path)
    run_tool("mkfs.ext4" if os.environ.get("CASE_CONTROL") else "mkfs.btrfs", "-q", image_path)
    mount_volume(volume, "-o", "loop", image_path)
    run_tool("fallocate", "-l", shutil.disk_usage(volume).free - FREE_BYTES, volume / "filler")
    run_tool("sync", "-f", volume)
    appended = run_tool(*program, volume / "outbox", 1000, check=False)
    harness.require_setup(appended.stdout and appended.returncode != 0, "the appends fill the volume", harness.format_result(appended))
    expected_sequences, handled_sequences = set(appended.stdout.split()), set()
    for _ in range(FLUSH_COUNT):
        run_tool("umount", volume)
        run_tool("mount", "-o", "loop", image_path, volume)
        flushed = run_tool(*program, volume / "outbox", 0, check=False)
        handled_sequences.update(flushed.stdout.split())
    return handled_sequences == expected_sequences and flushed.returncode == 0, (
        f"{len(handled_sequences)} of {len(expected_sequences)} entries have a result, and the last flush has {harness.format_result(flushed)}")


def check_behavior():
    harness.require_setup(os.geteuid() == 0 and shutil.which("mkfs.btrfs"), "root and mkfs.btrfs", "one is missing")
    cluster, build_directory = harness.start_cluster(1), harness.create_directory("go")
    (build_directory / "main.go").write_text(GO_SCANNER)
    run_tool("go", "build", "-o", build_directory / "scanner", build_directory / "main.go")
    programs = {"python": [sys.executable, "-B", "-c", PYTHON_SCANNER], "go": [build_directory / "scanner"]}
    results = {name: check_scanner([*program, cluster.config_directory / "admin"]) for name, program in programs.items()}
    return all(passed for passed, _ in results.values()), "; ".join(f"{name}: {actual}" for name, (_, actual) in results.items())


if __name__ == "__main__":
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
    harness.run_case(check_behavior, "an outbox that filled its volume sends its whole backlog")
