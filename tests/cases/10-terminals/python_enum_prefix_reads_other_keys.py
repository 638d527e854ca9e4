"""Input: the Python client gets a member of `class Prefix(str, Enum)` as the prefix of a scan and of a watch.
Expected: the results of the equal plain string, as for a key of that type, or a TypeError.
Actual: the query holds "Prefix.CONTAINER". The scan is empty and the watch delivers nothing, both without an error.
With CASE_CONTROL=1 the arguments are plain strings."""
import enum
import itertools
import os
import sys

from harness import require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, Event  # noqa: E402


class Prefix(str, enum.Enum):
    CONTAINER = "container/"


def check_reads():
    cluster = start_cluster(1, "--insecure")
    prefix = Prefix.CONTAINER.value if os.environ.get("CASE_CONTROL") else Prefix.CONTAINER
    with Client(Credentials([f"http://127.0.0.1:{cluster.client_ports[1]}"])) as client:
        first_id = client.put_value("berth/1", b"free").transaction_id
        client.put_value(prefix + "MSCU1234566", b"yard")
        require_setup(cluster.get_value("container/MSCU1234566") == "yard", "the write has the plain key", None)
        try:
            results = {
                "scan": [item.key for item in client.scan_items(prefix)],
                "watch": [event.writes[0].key for event in itertools.islice(client.watch_prefix(prefix, after=first_id, include_progress=True), 4)
                          if isinstance(event, Event)],
            }
        except TypeError as error:
            return True, repr(error)
    return all(keys == ["container/MSCU1234566"] for keys in results.values()), results


run_case(check_reads, "each read returns only container/MSCU1234566")
