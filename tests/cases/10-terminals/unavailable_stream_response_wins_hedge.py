"""Input: one of three nodes is cut off from its peers, and the other two serve. A terminal is beside that node and prefers it, and has round
trips of 300 ms to the others. A Go and a Python outbox each append and flush four small entries every 3 s, up to five times.
Expected: each flush takes a few round trips, and at most 5 s, because a majority is connected (CLIENT-5, CLIENT-11, CORE-15).
Actual: the cut-off node answers the third attempt of a batch at once, with status 200 and only "unavailable" lines. Both clients take that
for the final response, and discard the results of the two serving nodes. They repeat that, often until the timeout of 30 s.

With CASE_CONTROL=1 that node is stopped instead. The case needs go."""
import contextlib
import dataclasses
import os
import queue
import socket
import subprocess
import sys
import threading
import time

from harness import create_directory, require_setup, reserve_port, run_case, start_cluster, start_process

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, OutboxEntry, Put, Transaction, load_credentials

NODE_COUNT, CUT_OFF_IDS, ROUND_TRIP_SECONDS = 3, (1,), 0.3
FLUSH_COUNT, MAX_FLUSH_SECONDS = 5, 5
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

func main() {
	options, err := client.LoadCredentials(os.Args[1])
	exitOnError(err)
	options.Endpoints, options.DisableDiscovery, options.MembersFile = os.Args[3:], true, ""
	options.PreferredEndpoint = os.Args[3]
	connection, err := client.New(options)
	exitOnError(err)
	outbox, err := connection.OpenOutbox(os.Args[2])
	exitOnError(err)
	entry := client.OutboxEntry{Transaction: client.Transaction{Writes: []client.Write{{Key: "container"}}}}
	var longest time.Duration
	for flushCount := 0; flushCount < 5 && longest <= 5*time.Second && err == nil; flushCount++ {
		time.Sleep(3 * time.Second)
		_, err = outbox.Append(entry, entry, entry, entry)
		exitOnError(err)
		startTime := time.Now()
		err = outbox.Flush(context.Background(), func(client.OutboxResult) error { return nil })
		longest = max(longest, time.Since(startTime))
	}
	fmt.Printf("%.1f %t", longest.Seconds(), err == nil)
}
"""


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def start_delaying_proxy(node_port, delay_seconds):
    """Returns the URL of a proxy that delays each direction by delay_seconds."""
    listener = socket.create_server(("127.0.0.1", reserve_port()))

    def receive_segments(source, segments):
        with contextlib.suppress(OSError):
            while segment := source.recv(65536):
                segments.put((time.monotonic() + delay_seconds, segment))
        segments.put(None)

    def send_segments(target, segments):
        with contextlib.suppress(OSError):
            for send_time, segment in iter(segments.get, None):
                time.sleep(max(send_time - time.monotonic(), 0))
                target.sendall(segment)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
            for source, target in ((client, node), (node, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = queue.SimpleQueue()
                start_thread(receive_segments, source, segments)
                start_thread(send_segments, target, segments)

    start_thread(accept_connections)
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def flush_with_python(credentials_directory, endpoints):
    """Returns the seconds of the longest flush, and whether the last one succeeded."""
    credentials = dataclasses.replace(load_credentials(credentials_directory), endpoints=endpoints, members_file=None)
    longest_seconds = 0
    with Client(credentials, discover_members=False, preferred_endpoint=endpoints[0]) as client, Outbox(client, create_directory("outbox")) as outbox:
        for _ in range(FLUSH_COUNT):
            time.sleep(3)
            outbox.append_entries([OutboxEntry(Transaction([Put("container", b"")]))] * 4)
            start_time = time.monotonic()
            try:
                outbox.flush_entries(lambda _: None)
            except LedgerError:
                return time.monotonic() - start_time, False
            if (longest_seconds := max(longest_seconds, time.monotonic() - start_time)) > MAX_FLUSH_SECONDS:
                break
    return longest_seconds, True


def check_flushes():
    cluster, directory = start_cluster(NODE_COUNT), create_directory("go")
    (directory / "main.go").write_text(GO_SCANNER)
    build = subprocess.run(["go", "build", "-o", directory / "scanner", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the scanner builds in the ledgerkv checkout", build.stderr[-400:])
    cluster.wait_until_signed()
    cluster.stop_nodes()
    closed_port = reserve_port()
    for node_id in cluster.node_ids:
        unreachable_ids = [peer_id for peer_id in cluster.node_ids if (peer_id in CUT_OFF_IDS) != (node_id in CUT_OFF_IDS)]
        cluster.start_nodes(node_id, flags=[f"--peer-route={peer_id}=127.0.0.1:{closed_port}" for peer_id in unreachable_ids])
    cluster.require_ready(*set(cluster.node_ids).difference(CUT_OFF_IDS))
    if os.environ.get("CASE_CONTROL") == "1":
        cluster.kill_nodes(*CUT_OFF_IDS)
    endpoints = [f"https://127.0.0.1:{port}" if node_id in CUT_OFF_IDS else start_delaying_proxy(port, ROUND_TRIP_SECONDS / 2)
                 for node_id, port in cluster.client_ports.items()]
    credentials_directory = cluster.config_directory / "admin"
    scanner = start_process([directory / "scanner", credentials_directory, directory / "outbox", *endpoints], stdout=subprocess.PIPE, text=True)
    results = {"Python": flush_with_python(credentials_directory, endpoints)}
    go_seconds, go_success = scanner.communicate()[0].split()
    results["Go"] = float(go_seconds), go_success == "true"
    return (all(has_succeeded and seconds <= MAX_FLUSH_SECONDS for seconds, has_succeeded in results.values()),
            ", ".join(f"the longest flush of {name} {'succeeds' if has_succeeded else 'fails'} after {seconds:.1f} s" for name, (seconds, has_succeeded) in results.items()))


run_case(check_flushes, f"every flush succeeds within {MAX_FLUSH_SECONDS} s")
