"""The only admin can replace its token by a hash that matches no token.

Input: the only admin sends PUT /v1/principals/admin with one credential, the hash of a new token in which one digit is wrong.
CASE_CONTROL=1 sends the correct hash.
Expected: the old or the new token has admin rights afterwards.
Actual: the request commits, and both tokens get 401."""
import hashlib
import os

from harness import read_token_header, require_setup, run_case, start_cluster


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(1)
    old_header = read_token_header(cluster.config_directory / "admin")
    old_token = old_header["Authorization"].removeprefix("Bearer ")
    new_token = old_token[:-8] + old_token[-8:][::-1]
    admin = cluster.send_request(1, "GET", "/v1/principals/admin")[1]
    old_hash, new_hash = (hashlib.sha256(token.encode()).hexdigest() for token in (old_token, new_token))
    require_setup([credential.get("token_sha256") for credential in admin["credentials"]] == [old_hash], "the admin's only credential is its token", admin)
    if os.environ.get("CASE_CONTROL") != "1":
        new_hash = new_hash[:-1] + ("0" if new_hash[-1] != "0" else "1")
    body = {"grants": admin["grants"], "credentials": [{"token_sha256": new_hash}], "transaction_id": admin["transaction_id"]}
    change_status = cluster.send_request(1, "PUT", "/v1/principals/admin", body)[0]
    statuses = [cluster.send_request(1, "GET", "/v1/principals", headers={"Authorization": "Bearer " + token})[0] for token in (old_token, new_token)]
    return 200 in statuses, f"the change gets status {change_status}; the old and the new token then get {statuses}"


run_case(check_behavior, "the old or the new token has admin rights")
