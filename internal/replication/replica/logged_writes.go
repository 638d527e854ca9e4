package replica

import (
	"bytes"
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/ledger"
)

const loggedWritesPageBytes = 1 << 20

// ReadLoggedPrincipalChanges returns the writes of system keys with which the unapplied log entries change principals, split
// at commitIndex. A node that waits to rejoin applies nothing, so its store lacks them. Any goroutine may call it until Close.
func (r *Replica) ReadLoggedPrincipalChanges(ctx context.Context, commitIndex cluster.LogIndex) (committed, uncertain []transaction.Item, err error) {
	nextIndex := uint64(r.store.GetPosition().Log.Index) + 1
	lastIndex, err := r.log.LastIndex()
	for ; err == nil && nextIndex <= lastIndex; err = ctx.Err() {
		entries, err := r.log.Entries(nextIndex, lastIndex+1, loggedWritesPageBytes)
		if err != nil {
			return nil, nil, fmt.Errorf("read log entry %d: %w", nextIndex, err)
		}
		for _, entry := range entries {
			items, err := decodePrincipalChanges(entry)
			if err != nil {
				return nil, nil, fmt.Errorf("decode log entry %d: %w", nextIndex, err)
			}
			if nextIndex <= uint64(commitIndex) {
				committed = append(committed, items...)
			} else {
				uncertain = append(uncertain, items...)
			}
			nextIndex++
		}
	}
	return committed, uncertain, err
}

func decodePrincipalChanges(entry *raftpb.Entry) (items []transaction.Item, err error) {
	payload, err := consensus.GetPayload(entry)
	if err != nil || !bytes.Contains(payload, []byte(transaction.PrincipalKeyPrefix)) {
		return nil, err
	}
	var batch transaction.Batch
	if err := batch.Decode(payload); err != nil {
		return nil, err
	}
	var frame []byte
	var record ledger.Record
	for frames := batch.Frames; len(frames) > 0; {
		if frame, frames, err = ledger.CutFrame(frames); err == nil {
			err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
		}
		if err != nil {
			return nil, err
		}
		for _, write := range record.Writes {
			if transaction.IsSystemKey(write.Key) {
				items = append(items, transaction.Item{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value), ID: record.ID})
			}
		}
	}
	return items, nil
}
