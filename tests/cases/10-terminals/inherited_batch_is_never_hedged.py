"""Input: a terminal prefers one of three healthy nodes. Its uplink to that node carries 10 kB/s, and the other two links are fast.
A Go program opens an outbox with one entry of 100 KB, flushes it with a context deadline of 5 s, and exits, as from a timer.
The first run crashes in its result handler, which leaves the batch unfinished. Four more runs follow.
Expected: a later run hedges to another node and delivers the result (docs/reference/client.md#failover-and-hedging, docs/reference/outbox.md#after-a-crash).
Actual: the unfinished batch lowers the link limit, which disables hedging, although one entry cannot be divided.
Every run sends only to the preferred node and times out, so the outbox stays blocked.

With CASE_CONTROL=1 the first run crashes before it flushes, so no batch is unfinished. The case needs go."""
import os
import subprocess
import time

from harness import create_directory, require_setup, run_case, start_cluster
from hedge_starves_slow_uplink_link import Uplink

SLOW_BYTES_PER_SECOND, RUN_COUNT, CRASH_EXIT_STATUS = 10_000, 4, 9
GO_SCANNER = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"hubbard.example/ledgerkv/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func crashAtStep(step string) {
	if os.Args[2] == step {
		os.Exit(9)
	}
}

func main() {
	connection, err := client.New(client.Options{Endpoints: os.Args[3:], PreferredEndpoint: os.Args[3], DisableDiscovery: true})
	exitOnError(err)
	outbox, err := connection.OpenOutbox(os.Args[1])
	exitOnError(err)
	if outbox.GetStatus().LastSequence == 0 {
		writes := []client.Write{{Key: "photo", Value: make([]byte, 100000)}}
		_, err = outbox.Append(client.OutboxEntry{Transaction: client.Transaction{Writes: writes}})
		exitOnError(err)
	}
	crashAtStep("append")
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	exitOnError(outbox.Flush(ctx, func(result client.OutboxResult) error {
		crashAtStep("handler")
		_, err := fmt.Println(result.TransactionID)
		return err
	}))
}
"""


def check_progress():
    cluster, directory = start_cluster(3, "--insecure"), create_directory("go")
    (directory / "main.go").write_text(GO_SCANNER)
    build = subprocess.run(["go", "build", "-o", directory / "scanner", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the scanner builds in the ledgerkv checkout", build.stderr[-400:])
    endpoints = [Uplink(SLOW_BYTES_PER_SECOND).start_proxy(cluster.client_ports[1]), *cluster.get_endpoint_flags(2, 3)[1].split(",")]

    def run_scanner(crash_step):
        time.sleep(1)  # The slow link finishes the last segment of the previous run.
        return subprocess.run([directory / "scanner", directory / "outbox", crash_step, *endpoints], capture_output=True, text=True)

    first_run = run_scanner("append" if os.environ.get("CASE_CONTROL") == "1" else "handler")
    require_setup(first_run.returncode == CRASH_EXIT_STATUS, "the first run reaches its crash", first_run.stderr[-200:])
    runs = [run_scanner("none") for _ in range(RUN_COUNT)]
    result_counts = [len(run.stdout.split()) for run in runs]
    return sum(result_counts) == 1, f"the runs delivered {result_counts} results; the last error is {runs[-1].stderr[:200]!r}"


run_case(check_progress, "one run delivers the result")
