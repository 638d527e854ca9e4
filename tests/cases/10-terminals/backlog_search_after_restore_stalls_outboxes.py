"""After a restore, the backlogs of a twentieth of the terminals saturate a node with searches among principals, and get no result.

Input: one node on two processors, with 4,000 principals. 200 Go terminals each append 32 entries during an outage. The cluster is
restored from a backup, and the terminals call Outbox.Run with the new ledger's ID and default options. The admin reads one key meanwhile.
Expected: all 6,400 entries execute within 30 s, and every read succeeds.
Actual: no entry has a result. The 32 entries have 32 client IDs, and the node searches each under every principal and three tags, for each of two attempts.
CASE_CONTROL=1 omits the 3,800 idle principals. The case needs go."""
import hashlib
import http.client
import json
import os
import pathlib
import random
import subprocess
import time

import harness

PRINCIPAL_COUNT = 4000
TERMINAL_COUNT = 200
ENTRY_COUNT = 32
NODE_PROCESSOR_COUNT = 2
DRAIN_TIMEOUT_SECONDS = 30
TERMINALS = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"hubbard.example/ledgerkv/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	terminalCount, _ := strconv.Atoi(os.Args[3])
	entryCount, _ := strconv.Atoi(os.Args[4])
	outboxes := make([]*client.Outbox, terminalCount)
	for index := range outboxes {
		options, err := client.LoadCredentials(os.Args[1])
		exitOnError(err)
		options.Token, options.MembersFile = fmt.Sprintf("%032d", index), ""
		connection, err := client.New(options)
		exitOnError(err)
		outboxes[index], err = connection.OpenOutbox(filepath.Join(os.Args[2], strconv.Itoa(index)))
		exitOnError(err)
		if entryCount == 0 {
			continue
		}
		entries := make([]client.OutboxEntry, entryCount)
		for entryIndex := range entries {
			entries[entryIndex].Transaction.Writes = []client.Write{{Key: fmt.Sprint("container/", index, "/", entryIndex), Value: []byte("yard")}}
		}
		_, err = outboxes[index].Append(entries...)
		exitOnError(err)
	}
	if entryCount > 0 {
		return
	}
	fmt.Println("opened")
	for _, outbox := range outboxes {
		go func() {
			exitOnError(outbox.Run(context.Background(), func(result client.OutboxResult) error {
				_, err := fmt.Println(result.Failure == nil)
				return err
			}))
		}()
	}
	select {}
}
"""


def add_principals(cluster, principal_count):
    credentials = cluster.config_directory / "admin"
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=harness.create_tls_context(credentials / "ca.crt"))
    headers = {"Content-Type": "application/json", **harness.read_token_header(credentials)}
    for index in range(principal_count):
        body = {"grants": [{"prefix": "container/", "rights": ["read", "write"]}],
                "credentials": [{"token_sha256": hashlib.sha256(f"{index:032}".encode()).hexdigest()}]}
        connection.request("PUT", f"/v1/principals/gate-{index}", json.dumps(body), headers)
        response = connection.getresponse()
        content = response.read()
        harness.require_setup(response.status == 200, f"status 200 for principal gate-{index}", content)


def read_cpu_seconds(process):
    fields = pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_behavior():
    directory = harness.create_directory("terminals")
    (directory / "main.go").write_text(TERMINALS)
    subprocess.run(["go", "build", "-o", directory / "terminals", directory / "main.go"], check=True)
    cluster, processors = harness.start_cluster(1), os.sched_getaffinity(0)
    cluster.put_value("marker", "1")
    add_principals(cluster, TERMINAL_COUNT if os.environ.get("CASE_CONTROL") else PRINCIPAL_COUNT)
    subprocess.run([directory / "terminals", cluster.config_directory / "admin", directory, str(TERMINAL_COUNT), str(ENTRY_COUNT)], check=True)
    cluster.run_restore(cluster.create_backup())
    cluster.switch_config_directory("restored")
    os.sched_setaffinity(0, random.sample(sorted(processors), min(NODE_PROCESSOR_COUNT, len(processors))))
    cluster.start_nodes(1)
    os.sched_setaffinity(0, processors)
    cluster.require_ready(1)

    with open(directory / "results", "w") as output:
        terminals = harness.start_process([directory / "terminals", cluster.config_directory / "admin", directory, TERMINAL_COUNT, 0], stdout=output)
    harness.require_setup(harness.wait_until(lambda: "opened" in (directory / "results").read_text(), 30), "the outboxes open within 30 s", "a timeout")
    start_time, start_cpu_seconds, read_statuses = time.monotonic(), read_cpu_seconds(cluster.processes[1]), []

    def count_commits():
        return (directory / "results").read_text().count("true")

    def is_drained():
        read_statuses.append(cluster.send_request(1, "GET", "/v1/kv/marker?timeout=5s")[0])
        harness.require_setup(terminals.poll() is None, "no sender ends", f"exit status {terminals.returncode}")
        return count_commits() == TERMINAL_COUNT * ENTRY_COUNT

    passed = harness.wait_until(is_drained, DRAIN_TIMEOUT_SECONDS, 0.5) and set(read_statuses) == {200}
    return passed, (f"{count_commits()} of {TERMINAL_COUNT * ENTRY_COUNT} entries have a result after {time.monotonic() - start_time:.1f} s, for which the node used "
                    f"{read_cpu_seconds(cluster.processes[1]) - start_cpu_seconds:.1f} s of processor time; the failed reads got {[status for status in read_statuses if status != 200]}")


harness.run_case(check_behavior, f"every backlog drains within {DRAIN_TIMEOUT_SECONDS} s, and every read succeeds")
