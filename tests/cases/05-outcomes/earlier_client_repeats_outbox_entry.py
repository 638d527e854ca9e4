"""Input: an addition is pending in an outbox of the Python client of release 0.2.0-dev, and in a disk image of it.
The original sends it. The cluster and the image's client are upgraded, and the image sends at each stage, as another principal.
Expected: the addition executes once. Until the image can get that outcome, it is refused with upgrade_required and keeps its entry.
Actual: it executed twice, because that client asked for no claim.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0-dev", upgrading.first, ADDITION)
    image = terminal.create_image()
    terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH)
    return upgrading.check_image(terminal, image, upgrading.second)


run_case(check_outbox, "the counter is 1")
