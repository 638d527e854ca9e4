# 385. Confirming the end of a listing

**Problem.** SeaweedFS 4.18 [hides objects behind delete markers](../bugs/deleted_increments_hide_newest_records.md), and reports the end of the listing. An issue of RustFS describes the same.

## Measurements

One run each, on a shared machine, in a directory with 6,000 delete markers and three objects.

| Request | Time | Result |
|---|---|---|
| Objects, `max-keys` 1,000 | 13 ms | One of three objects, and no truncation |
| Objects, `max-keys` 65,000 | 55 ms | All three |
| Versions, 1,000 from the start | 581 ms | Correct |
| Versions, 3 after the 5,000th key | 62 ms | Correct. The server passes every earlier entry |

## Options

| Option | Verdict |
|---|---|
| A larger `max-keys` | It only postpones the loss to 65,533 markers, about a day of a slow ledger |
| Only listings of versions | Correct, but 0.6 ms for each marker at each listing |
| **Versions confirm the end, and wide pages pass the markers** | Chosen. It is correct for any number of markers, and needs no write, so a restore can use it |
| Deleting each version for good | Object Lock forbids it, and it defeats the purpose of versioning |
| Refusing the bucket altogether | An existing archive could be neither restored nor extended |
| **No pruning and an alarm, while the uploads continue** | Chosen for nodes. At 10 µs a marker and up to 60,000 markers a day, a confirmation would reach the timeout of 15 s after about a month, when the archive had the only copy. That is an extrapolation |
| Refusing by the server's name | It would also refuse a corrected release. The node tests the two defects instead |

A backup deletes few objects, and so may use such a bucket. Amazon's listings are trusted, since it defines the protocol and charges for each request.
If another server denies the listing of versions, one wide page takes its place, so that existing credentials keep working. No server other than SeaweedFS was tested.
