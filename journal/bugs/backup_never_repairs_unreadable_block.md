# One unreadable block stopped every later backup

Case: `backup_never_repairs_unreadable_block`. Found by a model tester.

**How it showed.** With EIO in one block of the newest chunk, each run failed before it stored anything. An inverted byte was repaired.

**Cause.** Each reader of a location had to test for `ErrUnreadable` beside `ErrDamaged`, and few did. `Quarantine` also had to read the whole object.

**Fix.** `backup`, `restore` and `recover` read through `archive.ConfirmUnreadable`, which repeats a failed read from its offset and then adds `ErrDamaged`.
`Quarantine` renames an unreadable file, so no byte is given up. It does so only if a new object is readable and that file still is not.

**Test.** `backup/TestBackupReplacesAnUnreadableObjectAndKeepsItsFile`, `backup/TestTransientReadErrorMovesNoObject`, and the mutations
`restore-source/unreadable-is-no-damage`, `read-outage-moves-object` and `readable-object-moved`.

**Cost.** 3.75 s for each of the first four unreadable blocks of an object. Its further blocks get one attempt.
