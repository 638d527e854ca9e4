# What holds with old disks in turn

The case `old_disks_in_turn_keep_promises` shows no bug. It replaces [a case outside the fault model](old_disks_in_turn_lower_min_vote_position.md), and asserts the three histories of [journal 166](../decisions/166-old-disks-in-turn.md) that have a right answer.
