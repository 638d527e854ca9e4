# One run with other endpoints overwrote discovered.json, so the terminal did not follow a promotion

Case: `other_endpoints_overwrite_saved_standby`. Found by a model tester on release 0.3.0.

**How it showed:** A program ran once with the terminal's credentials and one member as its endpoint. After a switch, `put` timed out at the old addresses.

**Cause:** The file belongs to one list of endpoints, and a client with another list replaced it, with the succession key and the standby in it.

**Fix:** A client first moves the content of other endpoints to a file of its own, which their next client reads. All four clients share that name ([decision 408](../decisions/408-saved-members-of-other-endpoints.md)).

**Test:** `TestConformanceOfSuccessionAfterARunWithOtherEndpoints`.

**Cost:** One small file for each list of endpoints that was ever used with the directory.

**Limits and rejected fixes:** A client of 0.3.0 still replaces the file.
