# A restore from a live directory archive silently ended early

Case `archive_listing_misses_merged_increments` (tests/cases/03-restore). Found by a model tester of the operator's tools.

## How it showed

With slow directory reads, `restore` exited with status 0 and lacked 124 versions that were archived before it began.

## Cause

A directory's names are read before their files. Increments that were merged in between were dropped from the listing, and their replacement was not among the names. A shorter chain is no error, so nothing listed again.

## Fix

Audits and restores list the increments with `WithCompleteListings`, which fails if a name has vanished. The listing is tried five times, and the command then fails.

## Options that lost, and wrong guesses

Repeating every listing of the bucket was rejected: while a node deletes the files of a snapshot, other listings would never be stable.

## Test

`objectstore/TestCompleteListingFailsIfAListedObjectIsGone` failed before the fix, and passes with it. **The case has no verdict on the fixed build.** With its delays, the one restore that was timed took 77 s and exited with status 0, and each of three runs exceeded the limit of 115 s. Starting fewer attempts did not help, so the script is unchanged and stays among the open cases.

## Cost

A reader whose listing takes longer than the time between merges can fail, where it gave a short result. A directory with over about 110 increments takes several reads, between which a merge could still go unnoticed; a chain normally has fewer than 24.
