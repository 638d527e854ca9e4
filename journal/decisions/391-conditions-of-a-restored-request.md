# The conditions of a restored request

## Problem

After a restore, [a reused ID with the same writes and other conditions](../bugs/other_conditions_count_as_retry_after_restore.md) counts as a retry if those conditions held before the old record.
A record has no conditions. The history in which the request is a true retry and the one in which it reuses an ID therefore give the same ledger, and need different answers. Only more data can fix that.

## Options

| Option | Verdict |
|---|---|
| Also evaluate the conditions on unwritten keys in the present state | Tried. The case passed, and a true retry got 422 in an existing test. It also misses conditions on written keys |
| Answer `request_expired` to such a request | A correct client would lose its outcome, also after a planned switch, for the sake of one that reuses IDs. It misses the same conditions |
| Store the request table's fingerprints in each backup | Not built. No majority signs them, so an altered one would refuse a true retry. An archive and a standby would still have none |
| Put a hash of the conditions into the 64-bit salt | Not built. The hash and a marker that excludes older records need about 32 bits each. Each bit is lost to the salt, which keeps the holder of a receipt from confirming a guess of another record |
| The same with a secret key, which keeps the salt unpredictable | Not built, and the only complete option below cluster version 4. The key needs a place in the ledger that every release accepts and only auditors read, and each request a keyed hash on the commit path |
| A field of the record | Chosen for cluster version 4, which this release does not introduce |

## The design for cluster version 4

A transaction with a request ID and conditions stores 8 bytes of SHA-256 over its salt and its encoded conditions. `checkRestoredConditions` compares those, and no longer reads earlier values for such a record.
A record of that version without the field had no conditions. Records of earlier versions keep today's check, since their conditions are stored nowhere.

Until then the case is open. It needs a client that reuses a request ID with identical writes, and nothing executes twice.
