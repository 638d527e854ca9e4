"""`recover` needs no --accept-loss for a survivor without wal/ if its ledger/ is missing too.

Input: node 3 is killed, and nodes 1 and 2 commit a write. Node 1 is lost. Node 2 loses wal/ and ledger/ before the first flush of its store.
Expected: recover from nodes 2 and 3 fails and names --accept-loss, as it does if only wal/ is missing (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write.
CASE_CONTROL=1 deletes only wal/."""
import shutil

import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, create_survivors, run_recover


def check_behavior():
    cluster, version, _ = create_survivors()
    for name in ["wal"] if IS_CONTROL else ["wal", "ledger"]:
        shutil.rmtree(cluster.get_data_directory(2) / name)
    kept_version, message = run_recover(cluster)
    is_refused = kept_version == 0 and "--accept-loss" in message
    return is_refused or kept_version >= version, f"recover keeps version {kept_version} of {version} {message}"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names --accept-loss")
