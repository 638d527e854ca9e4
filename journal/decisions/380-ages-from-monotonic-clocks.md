# Ages from monotonic clocks

## Problem

A key's age was a difference of record times. Those follow a majority's wall clocks and never decrease, so a jump ahead, or the correction of slow clocks, removed keys early, and a time in the future stopped expiry.
At cluster version 3 a replica accepts exactly one cut at a given record time, which removes every due bucket of every policy. Only a leader's decisions could change.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Record times follow a jump only slowly | Any rate above 1 still expires early, and the rate 1 never catches up after an outage. Reads by time would fail meanwhile |
| The leader withholds cuts that its own clock contradicts, and stores nothing | Each election after a restart would start every age again, so a policy of 30 days might never remove a key |
| A file of ages on each node | A rebuilt or restored node has none, and no auditor could check a delete while record times stand still |
| The ledger lists only the jumps | It writes nothing in normal use, but must detect every jump, atomically with each election, and measures no age while record times stand still |
| The leader lengthens or shortens the policy by the error | It keeps the cheap cuts, but release 0.3.0, a restore and an auditor would take that for the admin's policy |
| Record times keep running while they are ahead | They would never return to the clocks, so reads by time would fail for ever |
| **Ages from monotonic clocks, stored in a system key. Cuts need both kinds of evidence, and ordinary deletes take over where no cut can** | Chosen. No wall clock enters an age, so nothing has to detect a jump. The backlog, a shortened policy, frozen times and withheld cuts share one scan |

A delete by `(retention)` is on condition of the stored evidence, so both auditors can check it without record times. A cut is still checked by record times.

## Cost

- **Time without a running node does not count.** No node can tell it from a jump. Keys stay longer by an outage of all nodes, or by the age of a backup, with an alarm.
- A policy that is set on keys from before this release counts their age from the upgrade. The buckets of release 0.3.0 keep the age that their record times give.
- Keys are up to 0.05% later, for drift, so the manual says 1/60 instead of 1/64.
- If more than about one bucket span is in doubt, the cuts of all policies are withheld for up to one duration, and each key costs an ordinary delete. Whether that keeps up with 30,000 puts a second is not measured.
- One record of up to about 5 KB every 1/128 of the shortest duration, at most every 5 s. Each further busy policy adds about 1 KB. Without a policy it is one an hour on a ledger that grows.
- The loop adds two samples per batch, 0.28 µs together (`BenchmarkAddSample`, one run on a loaded host).

## Measurements

One run each, on three nodes.

| Scenario | Result |
|---|---|
| Policy of 8 s, record times a year ahead, all nodes killed once | 130 keys were removed at ages from 9.6 to 11.5 s. The replays of this release and of 0.3.0, and the Python verifier, passed |
| Policy of 30 s, rolling upgrade from 0.3.0 at an age of 20 s | Removed at 31.4 s |
| The same, going back to 0.3.0 at an age of 7 s | Removed at 30.5 s |
| Policy of 30 s, backup and restore at an age of 22 s | Removed at 36.0 s |

## What failed

- The first version took the ages of 0.3.0's buckets when the store opened. That is a flush point, which lacked the newest buckets, and the key of the upgrade stayed for 50 s.
- The model test found that a replica with an empty store stated an age for version 0, which made the evidence invalid.

## Other users of record times

| User | Finding, from the code |
|---|---|
| Snapshots in the archive and in backups | They are kept by count. A wrong clock changes only which interim snapshots those are |
| Idle clients and dated client IDs | A jump can expire them early. A retry then gets `request_expired`, and nothing executes twice |
| `Idempotency-Key` | **Open.** While all clocks are a day ahead, its 24 hours pass in five. After slow clocks are corrected, it is early by up to the time for which record times stood still. A later retry executes again. Every replica computes that from the batch times, so no leader can withhold it. Cluster version 4 should put the leader's measured interval into each batch, and advance the table by that |
