#!/usr/bin/python3
"""A planned switch is refused while the cluster retains more than 56 MiB of refusals.

Input: A member with a standby of three nodes refuses 1,200,000 requests under idempotency keys. The operator then runs "standby promote".
CASE_CONTROL=1 sends 600,000, which are about 40 MB.

Expected: The switch succeeds.

Actual: The command is refused before the fence, with "the request table has too many refusals". The cluster keeps serving.
"""
import concurrent.futures
import http.client
import json
import os
import uuid

import harness

REQUEST_COUNT = 600_000 if os.environ.get("CASE_CONTROL") else 1_200_000
LINES_PER_STREAM = 10_000
SENDER_COUNT = 30
STREAM_BODY = (json.dumps({"conditions": [{"key": "absent", "exists": True}], "writes": [{"key": "gate/17", "value": "1"}]}) + "\n") * LINES_PER_STREAM


def send_stream(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request("POST", "/v1/transactions/stream", STREAM_BODY, {"Idempotency-Key": uuid.uuid4().hex})
    body = connection.getresponse().read()
    connection.close()
    harness.require_setup(body.count(b"condition_failed") >= LINES_PER_STREAM, f"{LINES_PER_STREAM} refusals", body[:300])


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure")
    standby = harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    with concurrent.futures.ThreadPoolExecutor(SENDER_COUNT) as executor:
        list(executor.map(send_stream, [cluster.client_ports[1]] * (REQUEST_COUNT // LINES_PER_STREAM)))
    result = harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory, check=False)
    return result.returncode == 0, f"exit status {result.returncode} with {result.stderr[-600:]!r} and {result.stdout[:200]!r}"


harness.run_case(check_behavior, "exit status 0 from standby promote")
