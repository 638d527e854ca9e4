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

A reader whose listing takes longer than the time between merges can fail, where it gave a short result.

## A merge between two system calls

A directory with over about 110 increments takes several system calls, and the first fix missed a merge between two of them: the new name can precede the position of the read while the old one follows it.
A model reviewer listed that limit. `TestCompleteListingHasAnObjectOrItsReplacement` reproduces it on a real file system, where the listing had neither name. It was not reproduced with whole processes.
A complete listing of over 16 entries now reads the directory again and keeps all names, until one read finds it unchanged. It stops after eight more reads, since a record moves to a merged increment less often than that.
