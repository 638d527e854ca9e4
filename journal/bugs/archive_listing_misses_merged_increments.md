# A restore from a live directory archive silently ended early

Case `archive_listing_misses_merged_increments` (tests/cases/03-restore). Found by a model tester of the operator's tools.

## How it showed

With slow directory reads, `restore` exited with status 0 and lacked 124 versions that were archived before it began.

## Cause

A directory's names are read before their files. Increments that were merged in between were dropped from the listing, and their replacement was not among the names. A shorter chain is no error, so nothing listed again.

## Fix

Audits and restores list the increments with `WithCompleteListings`, which keeps a name that has vanished. The reader must then reach the end of that name, and lists again for its replacement. A restore reuses its listing for the earlier chunks.

## Options that lost, and wrong guesses

Repeating every listing of the bucket was rejected: while a node deletes the files of a snapshot, other listings would never be stable.

The first fix failed each listing with a vanished name, and so discarded its progress: one restore of the case took 77 s.

## Test

`objectstore/TestCompleteListingReportsAListedObjectThatIsGone`, `archive/TestAuditRepeatsAListingThatAMergeDisturbed`, `TestTailsAreListedAgainAfterAMerge`, and three mutations. The case passes, with its three restores in 92 s.

## Cost

A reader whose listing takes longer than the time between merges can fail, where it gave a short result. A directory with over about 110 increments takes several reads, between which a merge could still go unnoticed; a chain normally has fewer than 24.
