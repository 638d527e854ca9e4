"""Input: a terminal has a 1 Mbit/s uplink and a file with 50 rows of 20 KB, of which the link carries one in 0.2 s. A Go program
imports it with IfAbsent and a context deadline of 5 s, and exits. It runs three times, as from a timer.
Expected: the client divides its batch, so that the runs report finished rows.
Actual: only the end of the deadline lowers the size limit, and the next process has forgotten it. Every run sends the same batch, without a result.
A stream sends its batches through the same code.

With CASE_CONTROL=1 the program sets Options.Timeout to 5 s instead of the deadline. The case needs go."""
import subprocess

from harness import create_directory, format_rows, require_setup, run_case, start_cluster
from hedge_starves_slow_uplink_link import Uplink

UPLINK_BYTES_PER_SECOND, RUN_COUNT = 125_000, 3
GO_IMPORTER = """
package main

import (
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
	result, err := connection.Import(ctx, os.Stdin, client.ImportOptions{IfAbsent: true})
	fmt.Println(result.GetFinishedCount(), "rows finished, and the error is", err)
}
"""


def check_progress():
    cluster, directory = start_cluster(1, "--insecure"), create_directory("go")
    (directory / "main.go").write_text(GO_IMPORTER)
    build = subprocess.run(["go", "build", "-o", directory / "importer", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the importer builds in the ledgerkv checkout", build.stderr[-400:])
    endpoint = Uplink(UPLINK_BYTES_PER_SECOND).start_proxy(cluster.client_ports[1])
    for run_number in range(1, RUN_COUNT + 1):
        output = subprocess.run([directory / "importer", endpoint], input=format_rows("photo", 50, 20_000), capture_output=True, text=True, check=True).stdout
        if finished_count := int(output.split()[0]):
            break
    return finished_count > 0, f"in run {run_number}, {output}"


run_case(check_progress, "a run reports finished rows")
