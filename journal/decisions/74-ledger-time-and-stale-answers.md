# 74. Ledger time, and answers from a node that is not current

## The problem

Record times never decrease, and 0.1.0 took them from the leader's clock. A leader that was 2,200 days ahead for two seconds gave
1.3 million later records one time in 2033. The same jump expired every idle client's request outcomes.

## Options for the time

No option was timed, because they differ in what they guarantee and the chosen one adds no message.

| Option | Why it was kept or rejected |
|---|---|
| Followers reject a batch whose time is far from their clock | A rejection would depend on a local clock inside Raft's log matching, and a follower with a wrong clock would stop following |
| Limit how fast ledger time may advance | A new leader cannot know how long the cluster was down, and a clock that was behind could never be corrected |
| A node with a deviating clock does not campaign | It does not cover a jump while the node leads, and it costs availability |
| All nodes exchange clocks periodically | It gives bounds on both sides, but adds eight messages per second to an idle node |
| Votes and heartbeat responses carry the clock (kept) | A new leader has a majority's readings by construction, so no election gets longer |

The leader takes the latest time that a majority's clocks have reached. A reading is a lower bound, so the error is one-sided: a
delay makes a record look older, which the next record corrects, and never newer, which would be permanent. The leader's own clock is used
within 250 ms of that time, so that ordinary records have no message delay in their time.

The reading is a Protocol Buffers field that Raft does not define. 0.1.0 rejects trailing bytes in its own encodings but skips unknown
fields, so this needed no cluster version. A peer without a reading counts as agreeing with the leader.

**Wrong guess:** that a leader without recent readings could keep the previous time. On an idle cluster that time may be hours old,
so the leader waits for one heartbeat instead. This happens only after the majority was silent for five seconds.

## The creation time

`created_at` comes from the machine that ran `init`, and bounds every later record. Letting the second record fall below it would change
the chunk header rules and both verifiers, for a fault that costs nothing to correct before the first start. A node therefore refuses its
first start if `created_at` is more than two seconds ahead of its clock.

## A majority of wrong clocks

One wrong time server moves all clocks, and no vote can detect that. Record times then stay in the future, with an alarm. Request
outcomes are protected separately: from cluster version 2, one batch advances their idle time by at most an hour. The table's own time is
the newest client's activity time, so this needs no stored field.

Not built: a record that lets time go back after such an event. Every search by time would then need to know the affected ranges.

## Stale answers

`GET /v1/transactions/{id}` waited 250 ms for a read index, discarded the error and answered from the local state. After a restart that
state is the last flush point, so the node answered `pending` or `unknown` for IDs that it had reported committed. Those two statuses now need the
wait to succeed. Reading every discarded error of the server found one sibling, `GET /v1/checkpoint`, which made no wait at all and could
return an older checkpoint than before the restart, or 404.
