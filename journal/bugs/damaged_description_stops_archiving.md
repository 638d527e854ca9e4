# A damaged `archive.json` stopped the archiving

Case: `damaged_description_stops_archiving`. Found by a model tester.

**How it showed.** After one inverted byte or unreadable block in that object, the nodes raised an alarm and archived nothing more.

**Cause.** The check of the location failed at any error in the description, and no node replaced it.

**Fix.** The check compares the records regardless, and an inspection moves the object to `damaged/` and stores it again.
A valid description with another `trust.json` counts as damage only if an archived root or record equals the node's.

**Test.** `archive/TestDamagedDescriptionIsReplaced`, `archive/TestDescriptionOfAnotherLedgerOrFormatIsKept` and the mutation `archive-gap/other-description-is-replaced`.

**Cost.** None in speed or formats. Damage that yields another `format_version` still needs the operator, because it looks like the archive of a newer release.
