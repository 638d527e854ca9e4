# A smaller WAL frame

**Problem.** Beyond its record, a handoff cost the WAL a decision of about 60 bytes, and each sync cost 6 KiB: half a block of padding, and a block for the end marker.
The second cost rises as a cluster gets faster. One run at 15,000 handoffs a second made 1,470 syncs a second, and wrote 1,306 bytes per handoff to the WAL beside 613 to the ledger.

## Each change alone

These are single runs of `bench --local --profile production --keys 200000 --rate 12000 --warmup 20s --duration 15s --start loaded --cache-fraction 0 --document-rate 0 --sync-delay 1ms`
in memory, on a busy machine, so only the counts mean anything. The last two columns are derived from the first three, with 6,144 bytes per sync in the first two rows and 11 per handoff in the last.

| Build | WAL, bytes per handoff | Ledger | Syncs per handoff | Entry beyond the record | Bytes per sync |
|---|---|---|---|---|---|
| Before | 724 | 487 | 0.028 | 62 | 6,144 |
| Derived decisions | 705 | 485 | 0.034 | 11 | 6,144 |
| And inline end markers | 597 | 485 | 0.048 | 11 | 2,110 |

The decisions also leave the traffic between nodes. Three runs on the shared disk were spoiled by stalls of that disk, and are omitted. No effect on the commit wait was measured.

## Decisions

A committed request's decision repeated its record's client, number and ID. At cluster version 3 it is the distance to that record and the fingerprint, which is 9 bytes.
The encoder derives each decision as the decoder will, and writes it in full if the result differs. So refusals, reserved request IDs and any later kind of decision need no rule of their own.

## The end marker

The marker exists because an erased last write would otherwise equal one that never happened.

| Option | Verdict |
|---|---|
| The marker in the group's padding, overwritten by the next group | Rejected. A torn write could then destroy acknowledged bytes |
| A checksum in every block, so that a stale block proves itself | Rejected. It changes every offset and every reader |
| The group names the checksum of the stale block that follows it | **Kept.** The next group overwrites that block, as it overwrites a marker |
| Direct writes of 512 bytes, which would also save three quarters of the padding | Not built. On a disk with larger physical sectors, each append would rewrite acknowledged bytes |

A group still gets the separate marker if the next block's content is unknown, as in a new segment and after a restart, or if it equals an erased block.

**Wrong guess.** I took the old marker to detect a write whose first block alone is lost, and kept it for groups of one block to be as strict. My test of that property failed with the old marker too:
such a disk is an earlier copy, which the sync marker file covers. The rule was removed.

**A hazard found by reading.** Recovery took a block that holds the next sequence number at offset 8 for a torn header. A stale block can hold any client's bytes, so that test now skips it.

## Not built

| Change to the entry | Saves, by calculation | Why not |
|---|---|---|
| Omitting each record's length, checksum, ID and time | About 20 bytes | Every replica would copy and checksum each record again, where it now passes the entry's bytes to the ledger |
| Sharing key prefixes, or compressing the entry | 10% for random values, and far more for JSON | The limits on unapplied and uncommitted work count the entry's bytes, and would no longer bound memory |
