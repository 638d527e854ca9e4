//go:build process

package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// replayer derives the committed position from the frames alone, as an auditor does.
type replayer struct {
	position position
}

func (r *replayer) replayLayer(s *state) error {
	remainder := s.frames
	for _, recordedSize := range s.frameSizes {
		var frame []byte
		var record ledger.Record
		var err error
		if frame, remainder, err = ledger.CutFrame(remainder); err != nil {
			return err
		}
		if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
			return err
		}
		r.position.version++
		r.position.ledgerBytes += len(frame)
		r.position.digest.ApplyRecord(&record)
		expectedID := ledger.TransactionID{Term: s.fence.Term, Version: r.position.version}
		if record.ID != expectedID || record.RequestNumber != s.fence.RollbackEpoch || recordedSize != len(frame) {
			return fmt.Errorf("record has id=%s rollback_epoch=%d recorded_size=%d, expected %s, %d and %d",
				record.ID, record.RequestNumber, recordedSize, expectedID, s.fence.RollbackEpoch, len(frame))
		}
	}
	if len(remainder) > 0 || r.position != s.current {
		return fmt.Errorf("position is %+v with %d unrecorded bytes, expected %+v", s.current, len(remainder), r.position)
	}
	return nil
}

// The test commits from a lookup, so that commits occur between rollbacks on a machine of any speed.
func TestCommittedStateMatchesReplayUnderRollback(t *testing.T) {
	const minRollbackCount, minCommittedCount, minLayerEntryCount = 10, commitInterval, 20
	entries := generateEntries(10_000)
	for _, candidate := range strategies {
		for _, batchSize := range batchSizes {
			t.Run(fmt.Sprintf("%s/batch=%d", candidate.name, batchSize), func(t *testing.T) {
				var replay replayer
				layer, covered := newState(), make(chan struct{}, 1)
				layer.onCommit = func(s *state) { assert.NoError(t, replay.replayLayer(s)) }
				checkLookup := func(s *state, version ledger.Version) {
					if version != 0 && (version <= s.committed.version || version > s.current.version) {
						t.Errorf("lookup returned version %d, expected %d to %d", version, s.committed.version+1, s.current.version)
					}
					if s.lookupCount%1000 == 0 && len(s.frameSizes) >= minLayerEntryCount {
						s.commitLayer()
					}
					if s.fence.RollbackEpoch >= minRollbackCount && s.committed.version >= minCommittedCount && len(covered) == 0 {
						covered <- struct{}{}
					}
				}
				fencing := candidate.start(layer)
				scenario{batchSize: batchSize, hasReaders: true, hasRollbacks: true}.runLoad(fencing, entries, checkLookup, func() {
					<-covered
					fencing.rollBack()
				})
				require.NoError(t, replay.replayLayer(layer))
			})
		}
	}
}

func TestStaleBatchLeavesNoTrace(t *testing.T) {
	entries := generateEntries(30)
	for _, candidate := range strategies {
		t.Run(candidate.name, func(t *testing.T) {
			layer := newState()
			fencing := candidate.start(layer)
			staleFence := fencing.getFence()
			fencing.submitBatch(staleFence, entries[:10])
			fencing.rollBack()
			require.Equal(t, staleFence.Term, fencing.getFence().Term, "only the epoch distinguishes the fences")
			fencing.submitBatch(staleFence, entries[10:20])
			fencing.submitBatch(fencing.getFence(), entries[20:])
			fencing.stop()

			expected := newState()
			expected.rollBack()
			require.True(t, expected.applyEntries(expected.fence, entries[20:]))
			require.Equal(t, expected.writes, layer.writes)
			require.Equal(t, expected.frames, layer.frames)
			require.EqualValues(t, 10, layer.current.version)
			require.NoError(t, new(replayer).replayLayer(layer))
		})
	}
}
