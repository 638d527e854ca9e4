# An audit reported a failed check after the node had pruned the listed open chunk

Case: `audit_fails_when_open_chunk_is_pruned`. A model tester found it. Release 0.2.0-dev has it too.

**How it showed.** `audit export DATA/ledger --archive` ran longer than the node took to seal, archive and prune its open chunk. It exited with status 1 and "no such file or directory", the verdict for a damaged ledger.

**Cause.** A missing sealed chunk was read from the archive, but the new name of a missing open chunk was looked up only in the directory. Without `--archive`, every chunk that was pruned during the audit gave that verdict.

**Fix.** The sealed name is also looked up in the archive. Without an archive, the node's marker distinguishes a pruned chunk from a lost one, as it does at the start of an audit, and the error is `ErrPruned`.
The Python verifier is unchanged: it reads no archive, and requires a directory that is not changing.

**Tests.** The case, and `audit/TestOpenChunkFollowsPruning`.

**Cost.** One more listing of the archive in that situation.
