package chunkstore

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// replayReadBytes of stored frames are read at a time for compareReplayedFrames.
const replayReadBytes = 512 << 10

// storedFrames is a run of frames that the ledger holds.
type storedFrames struct {
	first  ledger.Version
	frames []byte
}

// compareReplayedFrames returns ErrDiverged if the ledger holds one of frames with
// other bytes. Open builds the live tree from the unsealed files, whose last
// records may have been altered before any signature covered them.
func (s *Store) compareReplayedFrames(frames []byte) error {
	for stored := &s.replayed; ; {
		frameBytes, err := ledger.GetFrameSize(frames)
		if err != nil || frameBytes > len(frames) {
			return nil //nolint:nilerr // The append reports an invalid frame.
		}
		id, _, err := ledger.DecodeRecordPrefix(frames[ledger.FrameHeaderBytes:frameBytes])
		if err != nil || id.Version > s.recoveredVersion {
			*stored = storedFrames{}
			return nil //nolint:nilerr // As above.
		}
		if id.Version >= s.GetFirstLocalVersion() {
			if stored.first != id.Version || len(stored.frames) == 0 {
				stored.first = id.Version
				s.PrefetchFrames(id.Version, 2*replayReadBytes)
				if stored.frames, err = s.ReadFrames(id.Version, replayReadBytes); err != nil {
					return ignoreDamage(err) // No read returns a damaged record.
				}
			}
			if !bytes.HasPrefix(stored.frames, frames[:frameBytes]) {
				if storedID, _, _ := ledger.DecodeRecordPrefix(stored.frames[min(ledger.FrameHeaderBytes, len(stored.frames)):]); storedID == id {
					return &AlteredRecordError{ID: id}
				}
				return fmt.Errorf("%w: replayed record %s has other bytes", ErrDiverged, id)
			}
			stored.first, stored.frames = id.Version+1, stored.frames[frameBytes:]
		}
		frames = frames[frameBytes:]
	}
}

// ConfirmThrough records that the caller has checked the tree through id.
func (s *Store) ConfirmThrough(id ledger.TransactionID) {
	s.confirmedMutex.Lock()
	defer s.confirmedMutex.Unlock()
	if id.Version > s.confirmedID.Version {
		s.confirmedID = id
	}
}

// GetConfirmedID returns the last record that is known to be committed. Later ones
// were found by Open and are not yet replayed, so anyone may have written them. It never waits for the disk.
func (s *Store) GetConfirmedID() ledger.TransactionID {
	s.confirmedMutex.Lock()
	defer s.confirmedMutex.Unlock()
	return s.confirmedID
}
