"""On an overlay file system, an outbox that was never copied stops with outbox_copied after a reboot.

Input: a new scanner has a read-only system image with a writable overlay on another file system. It appends three entries while
offline. The overlay is mounted again, as at a reboot, and this time another directory is used first. The scanner then flushes.
This runs once with the Python client and once with the Go client.
Expected: the three entries execute.
Actual: without the option xino, such an overlay numbers directories in the order of their first use. The outbox takes the new inode number
for a copy of its directory, and refuses to send any entry from before the reboot.
CASE_CONTROL=1 omits the reboot. The case needs root, unshare, overlayfs and go."""
import os
import subprocess
import sys

import harness

ENTRY_COUNT = 3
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
    system_image, storage, root = (harness.create_directory(name) for name in ("system", "storage", "root"))
    mount_volume(system_image, "-t", "tmpfs", "none")
    for directory in (system_image / "etc", storage / "upper", storage / "work"):
        directory.mkdir()
    overlay_arguments = ["-t", "overlay", "none", "-o", f"lowerdir={system_image},upperdir={storage}/upper,workdir={storage}/work,xino=off"]
    mount_volume(root, *overlay_arguments)
    run_tool(*program, root / "outbox", ENTRY_COUNT)
    if not os.environ.get("CASE_CONTROL"):
        run_tool("umount", root)
        run_tool("mount", *overlay_arguments, root)
    (root / "etc").stat()
    flushed = run_tool(*program, root / "outbox", 0, check=False)
    result_count = len(flushed.stdout.split())
    return result_count == ENTRY_COUNT, f"{result_count} of {ENTRY_COUNT} entries have a result, and the flush has {harness.format_result(flushed)}"


def check_behavior():
    harness.require_setup(os.geteuid() == 0, "root", f"user {os.geteuid()}")
    cluster, build_directory = harness.start_cluster(1), harness.create_directory("go")
    (build_directory / "main.go").write_text(GO_SCANNER)
    run_tool("go", "build", "-o", build_directory / "scanner", build_directory / "main.go")
    programs = {"python": [sys.executable, "-B", "-c", PYTHON_SCANNER], "go": [build_directory / "scanner"]}
    results = {name: check_scanner([*program, cluster.config_directory / "admin"]) for name, program in programs.items()}
    return all(passed for passed, _ in results.values()), "; ".join(f"{name}: {actual}" for name, (_, actual) in results.items())


if __name__ == "__main__":
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
    harness.run_case(check_behavior, "entries that were appended before a reboot execute")
