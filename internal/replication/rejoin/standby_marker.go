package rejoin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
)

// StandbyMark is what the sync marker of a standby node says about that node's part in the ledger that a promotion starts.
// A marker is unclaimed while both of its writer IDs are 0. A member replaces them before its first promise.
type StandbyMark uint8

// The marks.
const (
	// MarkAbsent follows a reboot or a new installation. The node may have been a member, with a disk that has since been replaced.
	MarkAbsent StandbyMark = iota
	// MarkUnclaimed means that the node has made no promise as a member, on any host.
	MarkUnclaimed
	// MarkClaimed means that the node has been a member since its host booted.
	MarkClaimed
	// MarkInherited is the unclaimed marker of an earlier process. The node may since have been a member on another host.
	MarkInherited
)

// MarkID is random for each unclaimed marker, so it identifies one boot of one host. It follows the marker's trailer.
type MarkID uint64

const markIDOffset = syncMarkerBytes + trailerBytes

// ReadStandbyMark changes nothing.
func (w *SyncMarker) ReadStandbyMark() (StandbyMark, error) {
	fields, _, err := w.readContent()
	switch {
	case fields == nil:
		return MarkAbsent, err
	case binary.LittleEndian.Uint64(fields) != 0 || binary.LittleEndian.Uint64(fields[8:]) != 0:
		return MarkClaimed, nil
	case w.hasRecordedUnclaimed.Load():
		return MarkUnclaimed, nil
	}
	return MarkInherited, nil
}

// ReadMarkID returns 0 unless the marker is unclaimed.
func (w *SyncMarker) ReadMarkID() (MarkID, error) {
	if mark, err := w.ReadStandbyMark(); mark != MarkUnclaimed && mark != MarkInherited {
		return 0, err
	}
	var encoding [8]byte
	if _, err := w.file.ReadAt(encoding[:], markIDOffset); err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read sync marker file %s: %w", w.path, err)
	}
	return MarkID(binary.LittleEndian.Uint64(encoding[:])), nil
}

// RecordUnclaimed follows the evidence that no promotion has been decided. It replaces any mark but MarkClaimed, and returns the resulting mark.
// An inherited marker keeps its MarkID.
func (w *SyncMarker) RecordUnclaimed() (StandbyMark, error) {
	w.markMutex.Lock()
	defer w.markMutex.Unlock()
	mark, err := w.ReadStandbyMark()
	if err == nil && mark == MarkAbsent {
		// The ID comes first, so that no crash leaves a valid marker with that of an earlier boot.
		if err = w.writeAt(binary.LittleEndian.AppendUint64(make([]byte, trailerBytes), rand.Uint64()|1), syncMarkerBytes); err == nil {
			err = w.RecordSync(0, 0)
		}
	}
	if err != nil || mark == MarkClaimed {
		return mark, err
	}
	w.hasRecordedUnclaimed.Store(true)
	return MarkUnclaimed, nil
}
