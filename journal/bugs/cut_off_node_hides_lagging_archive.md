# A cut-off node hid a lagging archive from `status`

Found by a model tester, by reading; it was a lead without a script.

## How it showed

A lagging archive gave only `degraded` if any node reported a higher `restorable_version`, also a node that was cut off. This was shown in a unit test only.

## Cause

A node that sees no commits has no lag, and so raised no alarm itself.

## Fix

Only a ready node counts as having archived more.

## Test

`fleet/TestCutOffNodeDoesNotHideALaggingArchive`. It failed before the fix, and passes with it. The other node of `TestArchiveThatNoNodeKeepsCurrentIsAnAlarm` is now marked ready; its assertions are unchanged.

## Cost

None.
