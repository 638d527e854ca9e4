# 115. Review of the reactor, the detector, rebuilds, additions and the outboxes

This review is model-labelled. The reviewer wrote none of the reviewed code. It is mostly a reading of the commits after 429c140, with a test for each suspicion.

## Faults that were fixed

Each test failed before its fix.

| Input | Result, and the fix | Test |
|---|---|---|
| A stream with an `add` before the upgrade is finalized | Authorization ended at that line, but `upgrade_required` did not stop the stream. The addition was submitted, although a leader of 0.1.0 cannot decode it. So were later lines, **without a check of their rights**, and each got another line's result. That code now stops the stream, and authorization fails every line that it has not checked | `TestAdditionBeforeTheUpgradeStopsTheStream` |
| Rebuild node 3 of three, and remove nodes 1 and 2 while it copies the old chunks | Both removals succeeded, and the docs then say to delete the only copies. Raft messages now state that a ledger is incomplete. The leader removes a voter only if the old chunks would still survive the loss of a minority | `tests/TestLastHolderOfOldChunksIsNotRemoved` |
| A client resets its connection while the replica is being closed behind a slow read | The cancellation waits for the replica's lock, and it ran in the poller. No watchdog detaches a worker there, so sockets would wait for that read. It now runs in a goroutine. The test uses a blocking canceler; the stall was not reproduced on a process | `TestResetDoesNotWaitForTheCanceler` |
| A rebuild needs the hash of a voter that it first asked at the scrub's priority, as when two nodes rebuild | The job got the higher rate but stayed on one processor. It now starts again in parallel. This is the suspected cause of a wait of over 65 s between machines; the gain is not measured | `TestRebuildRestartsTheSequentialJobOfAScrub` |

`member replace` alone loses no copy, because a learner copies the whole ledger before its promotion. The simpler rule, that a copying node has not caught up,
was rejected: it would forbid removing a dead node of three during a copy. The new field is one that 0.1.0 ignores, so its leaders make no such check.

## Changed tests

| Test | Verdict |
|---|---|
| The simulator's handling of WAL corruption | **It was weaker.** Any `ErrCorrupt`, and any dropped segment, was healed silently, which would hide a wrong summary. Both now fail the run unless that node's WAL was corrupted on purpose. The schedules, membership changes and rebuilds pass with `-seed-count 400` |
| The simulator's removal of a closed replica | As strict. It needs a peer that has retired the node, as for an open one |
| `TestOpenReadsNoOlderChunk` | As strict. It is still an exact set, and the new file is no chunk |
| `TestSourceRepairsDamageThatItFindsWhileServing` | As strict. It has more damage and the same assertions |
| `store/stalled_flush_test.go` | It times the delay from the previous delta and not from the first write, so it checks the spacing of flushes. The bound and its growth are unchanged |
| A history page that ends early | It follows the API, and still checks the entries and `has_more`. It no longer notices a node that returns needlessly short pages |
| The detector's consensus tests and mutations | No safety assertion was dropped. The tests of steal time and of the fastest successor went with those features, and the heartbeat tests moved. The isolated follower, which left `TestHeldWriteIsAnsweredAtLeaderlessTimeout`, has its own test. 31 mutations, the detector's and most of the edited ones, were run and killed |

`TestQueuedHandshakeOfDisconnectedClientIsDropped` now skips outside Linux. It needs the report of a closed peer, which only Linux gives.

## Read without a finding

- **Reactor:** wake-ups against deadlines and closes, events after the reuse of a descriptor, the deferral of client sockets, shutdown, and the entry data that messages share.
  `go vet` passes for macOS. With the poller disabled on Linux, the short tests of `httpapi`, `transport` and `stage` pass, except two that need Linux. Nothing ran on macOS.
- **Detector and relay:** an empty heartbeat response confirms no read, held vote requests pass through Raft again and end with their incarnation, and no vote is relayed.
- **WAL summaries** hold only committed entries, and the manifest has their hard state.
- **Fingerprints:** a match yields exactly the stored row, and anything else reads the data block.
- **Additions, times and both outboxes:** retries, restores, the time barrier, torn tails and the reuse of client IDs.

## Left

- A time in a read is resolved before its key is authorized. A principal with some right to read can therefore cause a time barrier with a request that is then denied.
- A crash just after an outbox entry is abandoned can send that entry again. Its result then differs from the first, whose outcome was unknown.
- A rebuild whose source restarts copies a newer base from its start.
