"""Input: an addition is pending in an outbox of the current Python client, and in a disk image of it.
Each copy sends it to a node of the previous release, as a principal of its own, and again after the upgrade.
Expected: the old node executes nothing, and both copies keep the entry. Afterwards it executes once, and both get that result.
Actual: it executed twice, because a node of 0.2.0-dev ignored the headers that asked for a claim.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, CURRENT, FLUSH, Report, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps(CURRENT, upgrading.first, ADDITION)
    image, reports = terminal.create_image(), []

    def send_copies():
        for credentials in (upgrading.first, upgrading.second):
            terminal.restore_image(image)
            reports.append(terminal.run_steps(CURRENT, credentials, FLUSH))

    send_copies()
    upgrading.upgrade_node()
    upgrading.finalize_upgrade()
    send_copies()
    count = upgrading.cluster.get_value("counter")
    return count == "1" and reports == [Report(["upgrade_required"], 1)] * 2 + [Report(["committed"], 0)] * 2, f"the counter is {count} after {reports}"


run_case(check_outbox, "the counter is 1")
