# 400. No line passes an undecided one, and no answer follows the apply lag

Three wrong answers of release 0.3.0 had one cause: the leader inferred order from state that it did not keep, or stated it without a majority.

## A line behind an undecided one

| Option | Verdict |
|---|---|
| Leave fenced requests unanswered | Rejected. They would hold memory for a whole switch, and `out_of_order` would still let later lines pass |
| Mark the submission as stopped in its job | Rejected. The mark would have to follow a demotion, a suspension and a resend |
| Answer the rest of the submission in the same step, deciding none of it | Chosen. It needs no state. A later line keeps an outcome that it already has |
| In the forwarder, complete a submission at its first undecided answer | Rejected. Earlier lines may still await their commit |
| In the forwarder, withdraw undecided answers at a resend | Chosen. Every message then starts at the first undecided line |

A later line gets `timeout` and not `unavailable`, because another copy of the message may decide its predecessor and then the line itself.

## The highest number of a client

| Option | Verdict |
|---|---|
| Index the layer's decisions by client only once an ordered request arrives | Rejected. Eviction and pinning would need a second set of rules |
| One more entry in the layer for every request with its own ID | Chosen |

`BenchmarkSequencer` with 64 requests per message, three alternating runs on a loaded machine: the loop took 1,398, 1,491 and 1,512 ns per request before, and 1,504, 1,642 and 1,561 ns after.
That is 0.1 µs, or 0.3% of a core at 30,000 requests a second. The request allocates 25 more bytes.

## "Not decided"

`out_of_order` waits for the commit of the current batch, which may be empty. A read round would need a second kind of waiter in the sequencer. Replicas of every release apply empty batches,
since a request for signatures is one. `last_request_number` can now include the speculative layer, which has committed by then.

## The test

`TestOrderMatchesSerialExecution` connects the real forwarder and sequencer, loses replies, changes terms and moves the fence. Each of five mutations, which restore the old behaviour piece by piece, fails it.
