#!/usr/bin/env python3
"""Transfers the custody of a container exactly once, over HTTP with the standard library.

    python3 examples/handoff.py    # beside a running `ledgerkv dev`
    python3 examples/handoff.py --credentials cluster/admin
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import random
import secrets
import ssl
import sys
import time
import urllib.parse
from pathlib import Path
from typing import Any

DEV_ENDPOINTS = [f"http://127.0.0.1:{port}" for port in range(7401, 7406)]
RETRY_STATUSES = {408, 429, 500, 502, 503, 504}
ATTEMPT_TIMEOUT_SECONDS = 5
CALL_TIMEOUT_SECONDS = 30


class ApiError(Exception):
    """A final error response. For a write, outcome says whether it can have committed."""

    def __init__(self, body: dict[str, Any]) -> None:
        self.code: str = body["error"]["code"]
        self.outcome: str | None = body.get("outcome")
        super().__init__(f"{self.code}: {body['error']['message']}")


class Client:
    def __init__(self, endpoints: str | None, credentials: Path | None) -> None:
        self.endpoints = endpoints.split(",") if endpoints else DEV_ENDPOINTS
        self.headers = {"Content-Type": "application/json"}
        self.tls_context = ssl.create_default_context(cafile=credentials / "ca.crt" if credentials else None)
        if credentials:
            if not endpoints:
                self.endpoints = (credentials / "endpoints").read_text().replace(",", " ").split()
            if (credentials / "client.crt").exists():
                self.tls_context.load_cert_chain(credentials / "client.crt", credentials / "client.key")
            else:
                self.headers["Authorization"] = "Bearer " + (credentials / "token").read_text().strip()
            if not all(endpoint.startswith("https://") for endpoint in self.endpoints):
                raise ValueError(f"endpoints are {self.endpoints}, expected https with --credentials")
        self.endpoint_index = 0
        # After a restore, the header keeps this process's requests out of the new ledger.
        ledger_id = self.headers["Ledger-Id"] = self.send_request("GET", "/v1/status")["ledger_id"]
        # Without the random part, a restarted process would get its predecessor's outcomes.
        # A restored ledger requires its tag, which is the part from the @.
        self.client_id = f"gate-17.{secrets.token_hex(8)}@{ledger_id[:8]}"
        self.request_number = 0

    def create_transaction(self, condition: dict[str, Any], write: dict[str, Any]) -> dict[str, Any]:
        """Assigns the request ID once, so that every attempt has the same one."""
        self.request_number += 1
        return {"client_id": self.client_id, "request_number": self.request_number, "conditions": [condition], "writes": [write]}

    def commit_transaction(self, transaction: dict[str, Any]) -> str:
        return str(self.send_request("POST", "/v1/transactions", json.dumps(transaction))["transaction_id"])

    def send_request(self, method: str, path: str, body: str | None = None) -> Any:
        """Sends the same bytes to one node after another until the response is final."""
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        backoff_seconds = 0.01
        while True:
            try:
                status, content = self.send_attempt(method, path, body)
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                failure = str(error)
            else:
                if status == 200:
                    return json.loads(content)
                if status not in RETRY_STATUSES:
                    raise ApiError(json.loads(content))
                failure = f"status {status}"
            if time.monotonic() > deadline:
                raise TimeoutError(f"{method} {path}: outcome unknown after {CALL_TIMEOUT_SECONDS} s: {failure}")
            self.endpoint_index = (self.endpoint_index + 1) % len(self.endpoints)
            time.sleep(random.uniform(0, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, 0.5)

    def send_attempt(self, method: str, path: str, body: str | None) -> tuple[int, bytes]:
        url = urllib.parse.urlsplit(self.endpoints[self.endpoint_index])
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS, context=self.tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS)
        )
        try:
            connection.request(method, path, body, self.headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


def run_handoff(client: Client) -> None:
    key = f"container/MSCU{random.randrange(10_000_000):07d}"
    client.commit_transaction(client.create_transaction({"key": key, "exists": False}, {"key": key, "value": "ship"}))

    handoff = client.create_transaction({"key": key, "value": "ship"}, {"key": key, "value": "yard"})
    print("ship to yard: committed as", client.commit_transaction(handoff))
    print("the same request again: committed as", client.commit_transaction(handoff))

    try:
        client.commit_transaction(client.create_transaction({"key": key, "value": "ship"}, {"key": key, "value": "truck"}))
        sys.exit("expected condition_failed for the stale handoff")
    except ApiError as error:
        if error.code != "condition_failed":
            raise
        print("ship to truck:", error.outcome)

    print(f"custody of {key}, newest first:")
    for item in client.send_request("GET", "/v1/history/" + urllib.parse.quote(key))["items"]:
        print(" ", item["transaction_id"], item["time"], item["value"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", default=os.getenv("LEDGERKV_ENDPOINTS"), help="comma-separated URLs")
    parser.add_argument("--credentials", type=Path, default=os.getenv("LEDGERKV_CREDENTIALS") or None, help="credentials directory")
    arguments = parser.parse_args()
    try:
        run_handoff(Client(arguments.endpoints, arguments.credentials))
    except (ApiError, OSError, ValueError) as error:
        sys.exit(str(error))
