# A damaged archive.json makes recover refuse a new archive

Case: `damaged_archive_progress_refuses_new_archive`, an expected failure. Found by a model tester.

**How it showed.** With one inverted byte in the survivor's `archive.json`, `recover --history OLD --archive NEW` failed although nothing was lost. It asked for a check of the new archive's mount or for `--accept-loss`, which also accepts any other loss. The build before 66f97635 passes.

**Cause.** `listArchive` (`internal/admin/backup/recover.go:143`) takes any error of that file for a use of the location, and discards the error.

**Fix.** Open.
