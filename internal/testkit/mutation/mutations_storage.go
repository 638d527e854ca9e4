package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const (
		simulation   = "./internal/testkit/simulation"
		flushPath    = "internal/replication/replica/flush.go"
		readsPath    = "internal/replication/replica/reads.go"
		outboundPath = "internal/replication/consensus/outbound.go"
		trimmedWAL   = "the WAL was trimmed past the durable ledger or store"
	)
	registerMutations(
		mutation{
			name: "storage/no-wal-sync",
			edits: []overlay.Replacement{{
				Path: "internal/storage/wal/append.go",
				Old:  "err := writeAndSync(target.file, group, offset)",
				New:  "_, err := target.file.WriteAt(group, offset)",
			}},
			packagePath:     simulation,
			test:            "TestWriteIsAcknowledgedOnlyAfterMajoritySync",
			expectedFailure: "5 of 5 nodes have an empty, outdated or damaged disk",
		},
		mutation{
			name: "storage/acknowledgement-before-sync",
			edits: []overlay.Replacement{{
				Path: outboundPath,
				Old:  "write.messages = o.appendOutbound(write.messages, response)",
				New:  "o.sendRaftMessage(response)",
			}},
			packagePath:     simulation,
			test:            "TestWriteIsAcknowledgedOnlyAfterMajoritySync",
			expectedFailure: "a write was answered after two syncs of five",
		},
		mutation{
			name: "storage/vote-request-before-sync",
			edits: []overlay.Replacement{{
				Path: outboundPath,
				Old:  "write.messages = o.appendOutbound(write.messages, message)",
				New:  "o.sendRaftMessage(message)",
			}},
			packagePath:     simulation,
			test:            "TestH29OneNodeLeadsOneTermOnce",
			expectedFailure: "has two leaders",
		},
		mutation{
			name:            "storage/no-ledger-sync-before-flush",
			edits:           []overlay.Replacement{{Path: flushPath, Old: "err := r.chunks.Sync()", New: "err := r.chunks.WriteBuffered()"}},
			packagePath:     simulation,
			test:            "TestH25PowerLossAfterTrimLosesNothing/flush_durable",
			expectedFailure: trimmedWAL,
		},
		mutation{
			name: "storage/no-delta-sync",
			edits: []overlay.Replacement{
				replaceText("storage/engine/buffered_file.go", "return f.File.Sync()", "return nil"),
			},
			packagePath:     simulation,
			test:            "TestH25PowerLossAfterTrimLosesNothing/flush_durable",
			expectedFailure: "open the store",
		},
		mutation{
			name: "storage/trim-before-flush-is-durable",
			edits: []overlay.Replacement{{
				Path: flushPath,
				Old:  "r.applier.pendingFlushes++",
				New:  "r.applier.pendingFlushes++; defer r.log.Trim(position.Log.Index, position.Log.Index, 0)",
			}},
			packagePath:     simulation,
			test:            "TestH25PowerLossAfterTrimLosesNothing/flush_pending",
			expectedFailure: trimmedWAL,
		},
		mutation{
			name:            "storage/corruption-taken-for-torn-tail",
			edits:           []overlay.Replacement{{Path: "internal/storage/wal/open.go", Old: `if state.damage != ""`, New: "if false"}},
			packagePath:     simulation,
			test:            "TestH31CorruptAcknowledgedRecordIsNotATornTail/middle_record_after_reboot",
			expectedFailure: "reports of damage",
		},
		mutation{
			name:            "storage/stalled-leader-keeps-leading",
			edits:           []overlay.Replacement{{Path: "internal/replication/detector/slow_leader.go", Old: "return StalledDisk", New: ""}},
			packagePath:     simulation,
			test:            "TestH32LeaderWithStalledDiskStepsDown/Log",
			expectedFailure: "waiting until another node leads",
		},
		mutation{
			name:            "storage/unbounded-speculation",
			edits:           []overlay.Replacement{{Path: "internal/replication/sequencer/sequencer.go", Old: "< maxUnappliedBytes", New: "< 1<<40"}},
			packagePath:     simulation,
			test:            "TestH32IsolatedLeaderHoldsBoundedMemoryAndStepsDown",
			expectedFailure: "speculative writes",
		},
		mutation{
			name:            "read/session-does-not-wait",
			edits:           []overlay.Replacement{{Path: readsPath, Old: ">= read.MinID.Version", New: "> 0"}},
			packagePath:     simulation,
			test:            "TestH21ReadWaitsForLaggingOrReplayingNode",
			expectedFailure: "released a session read",
		},
		mutation{
			name:            "read/does-not-wait-for-apply",
			edits:           []overlay.Replacement{{Path: readsPath, Old: "index <= appliedIndex", New: "index > 0"}},
			packagePath:     simulation,
			test:            "TestH21ReadWaitsForLaggingOrReplayingNode",
			expectedFailure: "is stale",
		},
		mutation{
			name:            "read/confirmation-covers-later-rounds",
			edits:           []overlay.Replacement{{Path: readsPath, Old: "q.rounds[:last+1]", New: "q.rounds[max(last, 0):]"}},
			packagePath:     simulation,
			test:            "TestH22DelayedConfirmationAnswersNoLaterRead",
			expectedFailure: "is stale",
		},
	)
}
