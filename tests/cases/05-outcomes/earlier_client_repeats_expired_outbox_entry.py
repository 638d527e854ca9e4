"""Input: an addition is pending in an outbox of the Python client of release 0.2.0-dev, and in a disk image of it. The original sends it
and 1,100 more entries. The cluster and the image's client are upgraded, and the image sends at each stage, as another principal.
Expected: the addition executes once, and the image stops with upgrade_required or outbox_copied.
Actual: it executed twice, because its claim had expired.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
from harness import run_case
from outbox_upgrade import ADDITION, FILLER, FLUSH, Terminal, UpgradingCluster


def check_outbox():
    upgrading, terminal = UpgradingCluster(), Terminal()
    terminal.run_steps("0.2.0-dev", upgrading.first, ADDITION)
    image = terminal.create_image()
    terminal.run_steps("0.2.0-dev", upgrading.first, FLUSH, *[FILLER, FLUSH] * 1100)
    return upgrading.check_image(terminal, image, upgrading.second, final_codes=("outbox_copied",))


run_case(check_outbox, "the counter is 1")
