# A bulk load exceeds max_lag on a shared link to the archive (open)

Case: `bulk_load_exceeds_lag_on_shared_archive_link`. Found by a model tester. Release 0.3.0 has it too, with a peak of 22.3 s.

**Trigger.** Plain use: three nodes with default settings, an S3 archive behind one link of 14 MiB/s, and a bulk load of incompressible values.

**Promise.** [The bound on the lag](../../docs/internals/archive.md#the-bound-on-the-lag) is 10 s, during bulk loads too, if the archive accepts 10 MiB/s more than the small transactions write.

**How it showed.** The lag reached 19 to 25 s while the link was full. The tester measured 15.2 s at 24 MiB/s, 6.1 s at 40 MiB/s, and 13.9 s for a single node at 14 MiB/s. The status reports the lag correctly, and no loss was seen.

## Causes

1. Each byte is uploaded twice, in an increment and in its chunk, so the archive advances by 7 MiB/s. `initialWindowBytes` alone is then 4.6 s of backlog, and a chunk of 64 MiB occupies the link for as long. The 10 MiB/s come from the model of [119](../decisions/119-the-bound-on-the-archives-lag.md), which uploads each byte once and has no takeovers.
2. The other members see only finished objects, so `isTakeoverDue` takes a full link for a stalled uploader after 3.5 s. Their copies share the link and advance together, so ending a copy once another is complete saves little.
3. After 10 s without an advance, `getBulkRate` takes the full link for an outage, and no longer slows bulk writes. This step is from the code.

## Tried

One run of the case each, on a busy machine. None of these changes was kept.

| Build | Peak lag, s | Committed in 30 s, MB |
|---|---|---|
| Unchanged | 25.0 | 369 |
| `initialWindowBytes` of 8 MiB instead of 32 | 21.3 | 234 |
| No early takeover: a member waits for its standby delay, as after an outage | 12.9 | 250 |
| Both | 9.1 | 221 |

Only both together pass, with little margin, and at 14 MiB/s where the promise names 10. The late takeover gives up the same bound when the uploader hangs, and the small window would slow the start of a bulk load on a fast archive.

## What a fix needs

- A member must tell a full link from a stalled uploader. The uploader would report the bytes that it has sent to its peers, and a member would take over only if that count stops or its own link is faster. The leader would use the same report to tell a full link from an outage.
- The window must count the chunk uploads that are due, or increments must have priority over chunks on the link. At 10 MiB/s, `minBulkBytesPerSecond` alone takes 8 MiB/s.
- The model in `backlog_test.go` must include the second upload and the takeovers on one link.

That is a new message between members and a new schedule for takeovers, so it needs its own round of fault tests.
