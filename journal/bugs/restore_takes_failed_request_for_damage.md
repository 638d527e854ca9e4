# One failed request made restore call a backup damaged

Case: `restore_takes_failed_request_for_damage`. Found by a model tester.

**How it showed.** After one 503 on a snapshot file, `restore` advised a `--to` that lost half of the writes.

**Cause.** Every error of a snapshot made it unusable, and its files were read without retries.

**Fix.** The object store marks every failed request (`IsRequestFailure`), and `restore` and `recover` end at one instead of using an older snapshot, a rebuilt chain or a warning. Snapshot files are read with retries. `recover` also fails if an existing `--archive` does not answer.

**Test.** `tests/TestRestoreTakesNoOutageForDamage`, and the mutation `restore-source/outage-skips-snapshot`.

**Cost.** A snapshot that stays unreadable for another reason than damage must be moved away. Listings, descriptions and handovers are still read without a retry.
