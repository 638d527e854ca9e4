# Devices of one disk image expired each other's new entries

Case: `outbox_image_expires_new_entries`. Found by a model tester.

**How it showed.** An offline scanner got `outbox_copied` for an entry that nobody had sent, after another had sent 1,100.

**Cause.** An outbox kept its client ID while the inode number was equal, as it is in an image.

**Fix.** Each opening takes a new client ID, in both clients. Pending entries keep theirs.

**Rejected.** Sending again under a new ID after `request_expired` would repeat an entry that was pending in the image. Boot IDs and change times miss some kinds of copy.

**Test.** `tests/TestConformanceOfOutboxImages/*/new-entry-does-not-expire`.

**Cost.** Each opening that appends adds 1 to 32 rows that the cluster keeps for ever, which is why journal 117 had rejected this. The file format is unchanged. Copies of a running process's memory still share an ID.
