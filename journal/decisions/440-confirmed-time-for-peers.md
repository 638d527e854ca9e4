# 440. Only a confirmed time refuses a peer

**Problem.** [A wrong majority's time refused the peers that would have corrected it](../bugs/clock_jump_past_certificate_expiry_stops_cluster.md).

| Option | Verdict |
|---|---|
| Use only the local clock, as 0.3.0 does | A slow clock accepts expired certificates again |
| Discard the time after a local jump | A node with a right clock beside two wrong ones sees no jump |
| Ignore a time at which the node's own certificate has expired | It fails if that certificate lasts longer than those of the peers |
| Limit the age of the last measurement | A leader's time renews that age, and can be the same stale time |
| **Use the time for 13 s after a round has agreed with it, unless the interval was reset since** | Chosen. Rounds are 10 s apart |

A node that refuses a majority gets no confirmation, so its refusal ends by itself. The client port keeps the unconfirmed time, since a refused client does not keep it wrong.

**Cost.** A node whose own clock never jumped can stay out for 13 s after the last round with the wrong clocks. After a lost round, a node with a slow clock accepts an expired certificate until the next round.
