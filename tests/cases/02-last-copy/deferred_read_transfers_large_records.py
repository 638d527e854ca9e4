"""Input: a small record precedes records of 800 kB, each of which fills a chunk. Node 1 of three rebuilds an empty disk over links of 200 kB/s.
Expected: while it copies its old chunks, it reads the small record through a peer within the default timeout (docs/internals/recovery.md#rebuild).
Actual: the read transfers each large record on its authentication path, and gets 504.

With CASE_CONTROL=1 the links have no limit during the read."""
import base64
import os
import shutil

from archive_section_disables_removal_check_links import PeerLinks
from harness import Cluster, require_setup, run_case

LINK_BYTES_PER_SECOND = 200_000
BLOCK_VERSIONS = 64


def check_read():
    cluster = Cluster(3, "--insecure", "--snapshot-interval=10", "--chunk-size=64KiB")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    # The path is longest for a record at the start of a block.
    while int((old_id := cluster.put_value("container", "first")).split(".")[1]) <= BLOCK_VERSIONS:
        pass
    cluster.put_value("container", "second")
    for _ in range(70):
        cluster.put_value("document", base64.b64encode(os.urandom(600_000)).decode())
    cluster.put_value("document", "small")
    for index in range(600):
        cluster.put_value("counter", str(index).zfill(500))
    links = PeerLinks(cluster)
    links.bytes_per_second = {(2, 1): LINK_BYTES_PER_SECOND, (3, 1): LINK_BYTES_PER_SECOND}
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.get_data_directory(1))
    links.start_nodes(1, host="b")
    cluster.require_ready(1)
    require_setup("still copying" in str(cluster.get_status(1).get("alarms")), "node 1 still copies its old chunks", cluster.get_status(1))
    if os.environ.get("CASE_CONTROL") == "1":
        links.bytes_per_second = {}
    status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={old_id}")
    return content.get("value") == "first", f"a read as of {old_id} gets {status} {content}"


run_case(check_read, "the small record is readable")
