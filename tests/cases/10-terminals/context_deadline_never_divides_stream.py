"""A Go stream gets no result under a context deadline that is too short for one batch.

Input: a terminal has a 1 Mbit/s uplink and 50 transactions of 20 KB, of which the link carries one in 0.2 s. A Go program sends them through a stream
with a context deadline of 5 s, and exits. It runs twice, as from a timer. With CASE_CONTROL=1 it sets Options.Timeout to 5 s instead of the deadline.
Expected: the client divides its batch, so that a run reports at least 10 commits.
Actual: only the end of the deadline lowers the size limit, and the next process has forgotten it. No run has a result for the large batch.
The case needs go."""
import subprocess

from harness import create_directory, require_setup, run_case, start_cluster
from hedge_starves_slow_uplink_link import Uplink

UPLINK_BYTES_PER_SECOND, RUN_COUNT, MIN_COMMIT_COUNT = 125_000, 2, 10
GO_SENDER = """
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

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	options := client.Options{Endpoints: []string{os.Args[1]}}
	if os.Getenv("CASE_CONTROL") != "" {
		ctx, options.Timeout = context.Background(), 5*time.Second
	}
	connection, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}
	commitCount := 0
	stream := connection.NewStream(ctx, func(_ client.Result, err error) {
		if err == nil {
			commitCount++
		}
	})
	value := bytes.Repeat([]byte("v"), 20000)
	for index := 0; index < 50 && err == nil; index++ {
		err = stream.Send(client.Transaction{Writes: []client.Write{{Key: fmt.Sprint("photo/", index), Value: value}}})
		if index == 0 {
			time.Sleep(50 * time.Millisecond) // The first batch has one transaction, and the others form the second.
		}
	}
	err = stream.Close()
	fmt.Println(commitCount, "commits are reported, and the error is", err)
}
"""


def check_progress() -> tuple[bool, str]:
    cluster, directory = start_cluster(1, "--insecure"), create_directory("go")
    (directory / "main.go").write_text(GO_SENDER)
    build = subprocess.run(["go", "build", "-o", directory / "sender", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the sender builds in the ledgerkv checkout", build.stderr[-400:])
    endpoint = Uplink(UPLINK_BYTES_PER_SECOND).start_proxy(cluster.client_ports[1])
    for run_number in range(1, RUN_COUNT + 1):
        output = subprocess.run([directory / "sender", endpoint], capture_output=True, text=True, check=True).stdout
        if is_progressing := int(output.split()[0]) >= MIN_COMMIT_COUNT:
            break
    return is_progressing, f"in run {run_number}, {output}"


run_case(check_progress, f"a run reports at least {MIN_COMMIT_COUNT} commits")
