"""One damaged byte in the archive's archive.json stops the archiving until an operator removes the file.

Input: one node with an archive. While it is stopped, the first byte of LEDGER_ID/archive.json is inverted. An unreadable block there has the same effect.
Expected: later writes are archived, since that object is "a copy of trust.json that nothing relies on" (docs/internals/archive.md#objects), and the node has its content.
Actual: each check of the location fails with an alarm, restorable_version is 0, and nothing more is archived.
CASE_CONTROL=1 deletes the object instead, and the node stores it again."""
import os

from harness import create_directory, invert_byte, require_setup, run_case, start_cluster, wait_until


def check_archiving():
    archive_directory = create_directory("objects")
    cluster = start_cluster(1, "--insecure", "--archive", archive_directory)

    def archive_write():
        version = cluster.wait_until_signed()
        return wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 40)

    require_setup(archive_write(), "the first write is archived", cluster.get_status())
    cluster.stop_nodes()
    description_path = archive_directory / cluster.get_ledger_id() / "archive.json"
    if os.environ.get("CASE_CONTROL") == "1":
        description_path.unlink()
    else:
        invert_byte(description_path, 0)
    cluster.start_all_nodes()
    return archive_write(), f"the archive status is {cluster.get_status()['archive']}"


run_case(check_archiving, "a later write is archived within 40 s")
