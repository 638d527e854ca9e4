package rejoin

import "encoding/binary"

// StandbyMark is what the sync marker of a standby node says about that node's part in the ledger that a promotion starts.
// A marker is unclaimed while both of its writer IDs are 0. A member replaces them before its first promise.
type StandbyMark uint8

// The marks.
const (
	// MarkAbsent follows a reboot or a new installation. The node may have been a member, with a disk that has since been replaced.
	MarkAbsent StandbyMark = iota
	// MarkUnclaimed means that the node has made no promise as a member.
	MarkUnclaimed
	// MarkClaimed means that the node has been a member since its host booted.
	MarkClaimed
)

// ReadStandbyMark changes nothing.
func (w *SyncMarker) ReadStandbyMark() (StandbyMark, error) {
	fields, _, err := w.readContent()
	switch {
	case fields == nil:
		return MarkAbsent, err
	case binary.LittleEndian.Uint64(fields) == 0 && binary.LittleEndian.Uint64(fields[8:]) == 0:
		return MarkUnclaimed, nil
	}
	return MarkClaimed, nil
}

// RecordUnclaimed follows the evidence that no promotion has been decided. It replaces only MarkAbsent, and returns the resulting mark.
func (w *SyncMarker) RecordUnclaimed() (StandbyMark, error) {
	if mark, err := w.ReadStandbyMark(); err != nil || mark != MarkAbsent {
		return mark, err
	}
	return MarkUnclaimed, w.RecordSync(0, 0)
}
