"""Input: a terminal has a 1 Mbit/s uplink and an outbox with 40 entries of 20 KB, of which the link carries one in 0.2 s. A Go program
opens the outbox, flushes it with a context deadline of 5 s, and exits. It runs four times, as from a timer.
Expected: the client divides its batch, and the runs deliver results (CLIENT-11; the fix of short_timeout_never_divides_batch did that).
Actual: only the end of the deadline lowers the size limit, and the next process has forgotten it. Every run sends the same batch, without a result.

With CASE_CONTROL=1 the program sets Options.Timeout to 5 s instead of the deadline. The case needs go."""
import os
import subprocess

from harness import create_directory, require_setup, run_case, start_cluster
from hedge_starves_slow_uplink_link import Uplink

UPLINK_BYTES_PER_SECOND, RUN_COUNT = 125_000, 4
GO_SCANNER = """
package main

import (
	"bytes"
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

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	options := client.Options{Endpoints: []string{os.Args[1]}}
	if os.Getenv("CASE_CONTROL") != "" {
		ctx, options.Timeout = context.Background(), 5*time.Second
	}
	connection, err := client.New(options)
	exitOnError(err)
	outbox, err := connection.OpenOutbox(os.Args[2])
	exitOnError(err)
	if outbox.GetStatus().LastSequence == 0 {
		entries := make([]client.OutboxEntry, 40)
		for index := range entries {
			entries[index].Transaction.Writes = []client.Write{{Key: fmt.Sprint("photo/", index), Value: bytes.Repeat([]byte{0xff}, 20000)}}
		}
		_, err = outbox.Append(entries...)
		exitOnError(err)
	}
	exitOnError(outbox.Flush(ctx, func(result client.OutboxResult) error {
		_, err := fmt.Println(result.Sequence)
		return err
	}))
}
"""


def check_progress():
    cluster, directory = start_cluster(1, "--insecure"), create_directory("go")
    (directory / "main.go").write_text(GO_SCANNER)
    build = subprocess.run(["go", "build", "-o", directory / "scanner", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the scanner builds in the ledgerkv checkout", build.stderr[-400:])
    endpoint = Uplink(UPLINK_BYTES_PER_SECOND).start_proxy(cluster.client_ports[1])
    runs = [subprocess.run([directory / "scanner", endpoint, directory / "outbox"], capture_output=True, text=True) for _ in range(RUN_COUNT)]
    result_counts = [len(run.stdout.split()) for run in runs]
    return sum(result_counts) > 0, f"the runs delivered {result_counts} results; the last error is {runs[-1].stderr[-200:]!r}"


run_case(check_progress, "the runs make progress")
