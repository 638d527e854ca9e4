# `recover` refused a log that was truncated after its end

Case: `recover_refuses_log_truncated_after_its_end`. Found by a model developer, while deriving the expected refusals of `TestBackupModel`.

**How it showed.** After the loss of an unused block of the active segment, `recover` asked for `--accept-loss`, although every entry and the end marker were intact.

**Cause.** The salvage took any lost byte after the last group for possibly hidden groups.

**Fix.** An intact marker directly after the last group shows that the segment has no later one, because that would have overwritten it. The refusal stays if `MANIFEST` is lost, or a damaged header follows the marker.
Only `recover` uses that result. The survivor still counts as damaged.

**Test.** `tests/TestRecoverRefusalsMatchTheModel`.

`TestBackupModel` had accepted a refusal after any damage to a log. Its steps and random draws are unchanged, and it now decides:

| Refusal | Rule |
|---|---|
| End of a log | Required if the last group with an entry, a later group or the marker is damaged. Either result is allowed if another segment is truncated or missing, a first header has changed, or both `MANIFEST` and a segment are damaged. Otherwise forbidden |
| Missing history | Consent follows only a refusal that names a chunk whose bytes are still damaged. No restore may start after such a chunk without consent |
| Empty archive | Required for both `--history` and `--archive` |

**Cost.** None.
