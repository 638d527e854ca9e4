# Review of restorability and authentication

This review is model-labelled. The reviewer wrote none of the code, read the archive, backup, chunk store and audit packages,
and ran 17 scenarios on real processes, once or twice each. It checked two promises: a backup or archive without an alarm
restores the right state, and no command or read presents bytes as the ledger unless a majority signed them.

## Faults found

Each has a Go test. Most needed two features at once.

| Input | Result before | Cause and fix |
|---|---|---|
| A pruned chunk after the newest snapshot is lost, and `accept_loss_through` is set | No alarm, `restorable_version` 959, and `restore` stopped at 108; the next snapshot was due in 24 h | Only chunks counted. There is now an alarm while a required snapshot is absent, and a lost chunk makes one due |
| A ledger without its first records grows from one voter to three | Its only snapshot was unusable for some seconds. This ran after the first fix, whose alarm covered it | The same |
| One character of a file name in a snapshot's description | A whole scrub passed, and `restore` failed | The scrub compared files with the unsigned description. It now also hashes the newest snapshot's rows |
| The archive directory is deleted, idle and then with a write | `status` exited 0 | Behind or unreachable is now health `alarm`, unless another node has archived more |
| `restore --chunk-size 1MiB` of 64 MiB chunks | History and backups failed, with an alarm about an intact chunk | The size limit was the child's. It is now that of the ledger that wrote the chunk |
| A ledger without its first records prunes its first chunk | The archive's scrub never finished | It asked for the record before that chunk |
| `recover` from two deployments of one `init` | Exit 0 and "no acknowledged write is lost", without one deployment's write | It compared transaction IDs. It now compares each source's last signed root |
| A copy of an archive without its increments and last three chunks | `restore` exited 0 with 0 of 302 keys, and the audit passed | The attestations showed more. Both now fail, as does the audit of a backup that ends before its run record |
| A receipt of a second deployment, with the `trust.json` of a ledger restored at that size | Both verifiers accepted it, and `ledgerkv` named the restored ledger | The root in `trust.json` was not compared. A parent's receipt now also names the parent |
| The Python verifier on a backup beyond version 100,000 | It refused the directory `ranges` | It reads layout 2 |
| `--json` for a ledger that 0.1.0 restored (reported by its author) | No warning that the copied values are unverified | Both verifiers print `warnings` |

## Passed

- 0.1.0 with 108,000 versions, a rolling upgrade, backups before and after finalizing, both layouts in one archive, `restore --to` into the shared
  archive, a restore of that child, and history, `as_of`, receipts and audits on it. A similar run on SeaweedFS changed the chunk size and snapshot interval.
- Two of three members replaced, then backups with and without history, `recover` with a removed member's disk, and a restore into the shared archive.
- A backup with swapped and emptied chunks that kept their modification times, an edited description and file managers' files.
- An increment with an altered value and a valid checksum: every reader failed, and the nodes replaced it.
- The parent's part of a shared archive deleted: an alarm on each node at its start.
- Receipts with duplicate or differently cased fields, of discarded records, and with the wrong generation's `trust.json`.

## Judged and left

| Report | Judgement |
|---|---|
| An altered archived chunk stops pruning only on the node that finds it | No loss, by reading the code: each node compares the object before it deletes its own copy |
| An open chunk altered while the node is stopped makes it refuse service | No wrong answer: history, `as_of`, watch, receipts and backup reads were refused. `recover` from that node alone also fails, although its log has the record |
| The term and time in the first local chunk's header are not authenticated | By reading: no read returns them, and an audit or a restore derives them |
| `export --from` accepts a majority of former voters | Those keys can equally rewrite the ledger from before their removal. Only `--checkpoint` excludes them, in every command |

## Still open

- `restore` takes no kept checkpoint, so it cannot exclude former voters, or a source whose end was removed together with all evidence.
- `export --from` prints a note, and exits 0, if its kept checkpoint precedes the chunks that it reads.
- A backup with `--skip-history` does not restore without its handovers once two signers were replaced. By reading, an interrupted run after such
  replacements also leaves it without a valid statement. Both fail with an error that names `--accept-unsigned-state`.
- A ledger that 0.1.0 restored has no snapshot until its first snapshot point, so until then `backup` fails and its archive has the new alarm.
  An idle cluster cannot be asked for a snapshot point.

## Two test failures

`TestS3ArchiveThatHangs` and `TestDirectoryArchive` had failed at the same line, which required `"has_open_chunk":false` of an archive. Increments make
that depend on timing, and their author had already replaced it. The replacement hung in one of four runs of `TestDirectoryArchive`: it waited until the
archive had the last record, and a snapshot record directly after the last checkpoint is never in an increment. One node with a snapshot interval
of 6 showed it (committed 6, restorable 5). The test now excludes that record, and still requires every transaction.
