# Swapped tables stop writes while a voter is down (open)

Case: `swapped_tables_with_voter_down_stop_writes`. Found by a model tester, as a regression of [the refusal to reuse files after a detected forgery](bug-detected_forgery_is_served_after_repair.md).

**How it shows.** Two tables of one node exchange their names, and another of the three voters is down. No write commits in 45 s, in three runs of three. Writes resume when the voter returns, and nothing is lost.
The status shows a copy without progress, and does not name the missing voter. An only voter needs `recover`, even after the tables are swapped back, because the marker `store-damaged` remains.

**Cause.** After a mismatch with the `MANIFEST`, a catch-up rejects every file that a missing voter could still contradict. The node cannot tell an exchange from a forgery.

**Why it is open.** The earlier bug returned a forged value, so its fix stays. Inverted bits, truncated files and missing files are still repaired. A table that matches another entry of the `MANIFEST` could count as ordinary damage; that has not been tried.
