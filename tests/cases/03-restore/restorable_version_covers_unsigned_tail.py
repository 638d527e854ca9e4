"""`restorable_version` covers transactions that a plain restore of the archive omits.

Input: a node archives small chunks under load, and is killed just after its status shows that the archive ends with a sealed chunk.
Expected: a restore keeps every transaction through that restorable_version.
Actual: the checkpoint that signs the end of that chunk is in a later one. Only --include-unsigned keeps those transactions.
CASE_CONTROL=1 stops the writes, and waits until the archive has no lag."""
import json
import os

from harness import create_directory, parse_version, require_setup, run_case, start_cluster, wait_until


def check_restore():
    location = create_directory("archive")
    cluster = start_cluster(1, "--insecure", "--chunk-size=16KiB", "--archive", location)
    versions = []

    def write_value():
        versions.append(parse_version(cluster.put_value("container", "v" * 1000)))
        return len(versions) > 200 and cluster.get_status()["archive"]["archived_version"] > 100

    require_setup(wait_until(write_value, 30, 0), "an archived chunk within 30 s", cluster.get_status())
    if os.environ.get("CASE_CONTROL") == "1":
        require_setup(wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > versions[-1], 20), "no lag", cluster.get_status())
    restorable_version = cluster.get_status()["archive"]["restorable_version"]
    cluster.kill_nodes()
    kept_version, unsigned_version = (
        parse_version(json.loads(cluster.run_restore(location, "--insecure", "--dry-run", "--json", *flags).stdout)["parent"]["transaction_id"])
        for flags in ([], ["--include-unsigned"]))
    omitted_count = sum(kept_version < version <= restorable_version for version in versions)
    return omitted_count == 0, (f"restorable_version is {restorable_version}; restore keeps version {kept_version} and omits {omitted_count} of those transactions; "
                                f"with --include-unsigned it keeps version {unsigned_version}")


run_case(check_restore, "a restore keeps every transaction through restorable_version")
