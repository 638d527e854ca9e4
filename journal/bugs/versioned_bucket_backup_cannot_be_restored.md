# A backup to a versioned SeaweedFS bucket succeeded, and could not be restored

Case: `versioned_bucket_backup_cannot_be_restored`. A model tester found it on release 0.3.0.

**How it showed.** With over 25 chunks, `restore` and the next `backup` failed with "the server lists X after X".

**Cause.** In a versioned bucket this server repeats the key that `start-after` names, and the listing failed for that.

**Fix.** The listing skips that key, and still fills its limit. Any other disorder is still an error ([385](../decisions/385-confirming-listings.md)).

**Test.** The case, and `TestS3ListingsMatchAModelAfterDeletions`, which starts its listings after existing keys.

**Cost and limits.** The backups that exist are intact, and restore with this release. A listing there takes about 10 µs longer for each object that was ever deleted in its directory.
