# Reads by time after a jump of the clocks

## Problem

After a majority's clocks were ahead, every later record repeats the future time. A read by time took such a record as proof that nothing else had happened, and returned an old state.

## Options

| Option | Result |
|---|---|
| Fail while the next record's time is in the future | Kept, for the moment before the leader writes and for cluster versions 1 and 2. Alone it is wrong again once that time has arrived |
| Give the affected records the widest time bound | A bound covers only later times. The first misdated record is also written before anyone knows of the error |
| **The leader lists the spoiled periods in the [time evidence](380-ages-from-monotonic-clocks.md)** | Chosen. The list survives elections and restores, and serves standbys too |

A period comes from a jump that the leader sees against its monotonic clock, or from a newest record that is ahead of the clocks. Two opposite jumps of about one size spoil all the time between them.
The first version lacked that rule, and the model test showed wrong reads after clocks had been 20 minutes behind for an hour.

## Cost

A read by time needs one more lookup, and one more record if there is a later period. It fails for good from the last record before a period to the period's end, which is a year after a jump of a year.
The audit commands read up to 131,072 further records if the time is in a gap of a second or more.

## What remains

- While a majority's clocks are wrong and no running leader has seen them jump, nothing contradicts them. No fix is possible.
- An audit command finds a period only from a time in the gap that the jump left. Between two opposite jumps it trusts the record times, since the newest evidence can be any distance away.
- Before cluster version 3 no record can state a bound or a period. A read there fails only while the newest record is in the future, and trusts a record that a slow clock has backdated beside a silent voter.
  [Decision 167](167-record-times-from-intervals.md#the-limit) shows that no node can know the right time then, and holding writes would stall a cluster with a majority. Finalizing the upgrade ends it.
