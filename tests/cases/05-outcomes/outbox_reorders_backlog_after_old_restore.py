"""Input: a scanner of the previous release sends one handoff. Offline, it appends ship to yard, yard to gate and gate to truck, each on condition
of the previous holder. That release restores a complete backup. The current client flushes before and after the upgrade is finalized.
Expected: the three handoffs commit in order, and the truck holds the container.
Actual: after a restore by 0.1.0, entry 1 got ledger_restored under its first tag, while entries 2 and 3 of the same stream executed and were refused.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import CURRENT, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    holders = ("ship", "yard", "gate", "truck")
    handoffs = [{"conditions": [{"key": "holder", "value": giver}], "writes": [{"key": "holder", "value": receiver}]} for giver, receiver in zip(holders, holders[1:])]
    terminal.run_steps("0.2.0", upgrading.first, {"writes": [{"key": "holder", "value": "ship"}]}, FLUSH, *handoffs)
    upgrading.restore_cluster("restored")
    upgrading.upgrade_node()
    outcomes = terminal.run_steps(CURRENT, upgrading.first, FLUSH).outcomes
    upgrading.finalize_upgrade()
    outcomes += terminal.run_steps(CURRENT, upgrading.first, FLUSH).outcomes
    holder = upgrading.cluster.get_value("holder")
    return holder == "truck" and outcomes.count("committed") == 3, f"the holder is {holder} after {outcomes}"


run_case(check_outbox, "the backlog executes in order, and the holder is truck")
