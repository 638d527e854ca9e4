"""Input: a terminal and a node of the previous release commit an addition that is also pending in a disk image of the terminal.
The image is restored, and its current client sends at each stage of an upgrade, as a new principal.
Expected: the addition executes once. Until the image can get that outcome, it is refused with upgrade_required and keeps its entry.
Actual: it executed twice, because the client took the entry for claimed, and asked for no search among the principals.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, FILLER, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0", upgrading.first, FILLER, FLUSH, ADDITION)
    image = terminal.create_image()
    terminal.run_steps("0.2.0", upgrading.first, FLUSH)
    return upgrading.check_image(terminal, image, upgrading.second)


run_case(check_outbox, "the counter is 1")
