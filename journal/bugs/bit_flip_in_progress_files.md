# Inverted bits in progress files were never repaired

Case: `tests/cases/01-store/bit_flip_in_progress_files.py`. A model tester found it on commit 1ef112a.

**Symptom.** A raised `archived_version` gave a lasting false archive alarm, and a future time in `backup.json` reached every node.

**Cause.** A node trusted any valid JSON in its own files.

**Fix.** `archive.json`, `backup.json`, `scrub.json`, the pending snapshot upload and the persistent pins use package `checkedjson`. A damaged one is discarded, as an invalid one was.
That also closes the lead on `scrub.json`, where a raised position would have skipped files for one pass.

**Limit.** The file of an earlier build has no checksum and is accepted until the node writes it again.

**Tests.** `checkedjson/TestNoInvertedBitChangesTheValue` tries every bit. `tests/TestInvertedBitInAnyFileStaysOnItsNode` inverts one bit in each kind of file of a node, as the leader and as a follower.

**Cost.** One member per file, which earlier builds ignore.
