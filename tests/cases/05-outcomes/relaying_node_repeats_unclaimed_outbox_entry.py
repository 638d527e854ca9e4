"""Input: an addition is pending in two copies of an outbox. The link between the leader and a follower is cut, so that follower relays.
One copy sends the addition to another node. 15 s later the other sends it to the follower, as another principal.
Expected: the addition executes once, and both copies get that result.
Actual: with a node of 0.2.0-dev, which made no claim, it executed twice, because the follower searched only the outcomes that it had when its link was cut.

CASE_CONTROL=1 cuts no link."""
from harness import run_case
from reused_search_repeats_unclaimed_outbox_entry import IS_CONTROL, SEARCH_EXPIRY_SECONDS, check_copies

run_case(lambda: check_copies(SEARCH_EXPIRY_SECONDS, cuts_leader_link=not IS_CONTROL), "the counter is 1")
