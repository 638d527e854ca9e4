# `recover` needed `--accept-loss` for a damaged record that a second location had

- **Found by:** a model tester, with real processes. It was a regression of e29ed0c0, and was never released.
- **Symptom:** the survivor lagged, and two locations ended at the same checkpoint record, which was damaged in one of them. `recover` failed with "no chunk has version 6".
- **Cause:** `findOverlap` compared each location alone with the kept records, so the intact record of another location confirmed nothing.
- **Fix:** locations receive only committed records, so `findOverlaps` compares each one again from the highest version that any has confirmed. It omits a location that has an intact record with another ID than the kept one, so that one location's unsigned records cannot hide that conflict.
- **Tests:** `TestSecondLocationConfirmsADamagedLastRecord`, `TestSecondLocationNeverHidesDamageOfAConflictingLocation`, and the case of this name.
- **Cost:** a location's last chunks may be read again when another location confirms more records.
