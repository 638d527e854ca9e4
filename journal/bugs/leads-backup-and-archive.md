# Leads in backups and the archive

| Lead | Result |
|---|---|
| A snapshot with an altered `format_version` is never replaced | By reading, it cannot occur: `Archive.readJSON` reports an unknown version as damage to a running node |
| `audit verify` reads a chunk again without comparing it | By reading, it cannot occur: `confirmTrust` requires the same root after the second read |
| `recover` picks the higher term, or drops a log without its manifest | Fixed earlier: `TestRecoverNeverChoosesBetweenConflictingLogs` and `TestRecoverReadsALogBeyondItsDamage` |
| The claim of a killed uploader delays a required snapshot | By reading, `isUploader` ignores the claim of a member that is not live, and shortens its wait for a required snapshot |
| Takeover timers restart with the process | Open, and not reproduced. The first live member has no timer for chunks and attestations, so a stall needs that member to be live and unable to upload while every other one restarts within its delay |
| `isConflicting` in `recover` needs an intact frame | By reading, it drops nothing readable. Locations receive only committed records, so two conflict only if one is forged or forked. A location without an intact frame after the shared records has no write or revocation to keep, and one whose names reach further still needs `--accept-loss` |
| A peer that stalls in `FindLeafHashes` is asked again | Fixed: a failure rotates the peers. Only `TestFailedRequestForLeafHashesRotatesThePeers` shows it, with the mutation `last-copy/ask-a-stalled-peer-again` |
| `TestS3ArchiveThatHangs` failed once | [The scrubber had filled the reader's cache](leads-transport-and-test-timing.md) |

## A job of 0.1.0 after the finalize step

This bug [stays open](old_backup_job_after_finalize_prevents_old_restore.md).
