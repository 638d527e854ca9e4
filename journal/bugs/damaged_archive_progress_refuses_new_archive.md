# A damaged archive.json makes recover refuse a new archive

Case: `damaged_archive_progress_refuses_new_archive`. Found by a model tester.

**How it showed.** With one inverted byte in the survivor's `archive.json`, `recover --history OLD --archive NEW` failed although nothing was lost. It asked for a check of the new archive's mount or for `--accept-loss`, which also accepts any other loss. The build before 66f97635 passes.

**Cause.** `listArchive` (`internal/admin/backup/recover.go:143`) takes any error of that file for a use of the location, and discards the error.

**Fix.** The refusal stays, because the damaged file may name that location. The error names the file, and says that a copy of the directory without it needs no `--accept-loss`.

**Test.** The case, which is required.
