# An inverted byte in an open chunk that ended in zeros raised no alert

A model reported this as a lead, without a script.

**Cause.** Zeros at the end of the file excused any earlier invalid record.

**Fix.** They excuse it only if they cover its end or one of its sectors. A damaged length or chunk header before zeros may still raise no alert.

**Test.** `chunkstore/TestZerosAtTheEndOfTheOpenChunkAreNoDamage`.
