"""A majority that holds only unconfirmed copies does not serve while a voter with a stalled disk stays connected.

Input: three nodes. The disk of node 1 stalls. Node 3, which is behind the WALs, catches up from node 2.
Node 2 then finds a damaged table, and rebuilds its store from node 3.
Expected: writes continue, as they do if node 1 is down.
Actual: nodes 2 and 3 wait for node 1, which answers their question from memory, but can neither hash nor lead.
The case needs strace. CASE_CONTROL=1 lets node 3 catch up before the disk stalls."""
import pathlib
import sys

import harness
from stalled_voter_delays_each_delta import stall_disk

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "01-store"))
from rebuild_from_unconfirmed_copy_stops_writes import check_behavior

harness.run_case(lambda: check_behavior(stall_disk), "nodes 2 and 3 accept a write")
