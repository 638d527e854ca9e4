package rejoin

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// A sync marker file is one write of a fixed size: the SHA-256 of the format
// version and the boot ID, then two writer IDs and the WAL sequence. A trailer,
// which release 0.1.0 neither reads nor updates, holds a writer ID and its incarnation.
// In format 2, registrations that the WAL lacks follow the trailer. A release that would ignore them finds no valid marker.
const (
	syncMarkerFormat    = "ledgerkv witness 1\n"
	registrationsFormat = "ledgerkv witness 2\n"
	syncMarkerBytes     = sha256.Size + 3*8
	trailerBytes        = 2 * 8
)

// WriterID is random for each start of a node, and is stored on the disk before
// that start makes a promise. WAL sequences compare only under one WriterID:
// two starts may continue two copies of a disk differently.
type WriterID uint64

// DroppedTailWriterID replaces the WriterID of an unverified disk whose last WAL write was invalid. That write
// may have been synced and acknowledged, so no operator can confirm the disk. The next recovery query replaces it.
const DroppedTailWriterID WriterID = 1

// The high bits of a WriterID equal waivableTag if its disk has shown no loss since its log last reached its minimum vote position.
// The tag is stored atomically with that position, in a field that earlier releases replace at each start, which safely removes it.
const waivableTag, waivableTagMask WriterID = 0xa7c35e << 40, 0xffffff << 40

// NewWriterID returns the WriterID of a start.
func NewWriterID(startID uint64, isMinVoteWaivable bool) WriterID {
	writerID := WriterID(startID)
	if isMinVoteWaivable {
		return writerID&^waivableTagMask | waivableTag
	} else if writerID&waivableTagMask == waivableTag {
		return writerID &^ waivableTagMask
	}
	return writerID
}

// DiskCheckResult is what a sync marker says about a disk.
type DiskCheckResult uint8

// The results.
const (
	// DiskUnverified follows a reboot, a move between hosts or an unfinished recovery query.
	DiskUnverified DiskCheckResult = iota
	// DiskIsCurrent means that the disk holds every promise of this node.
	DiskIsCurrent
	// DiskIsOutdated means that the node has synced more than the disk holds.
	DiskIsOutdated
)

// SyncMarker records the last synced WAL write in volatile storage, where it
// survives the process but is not copied or restored along with the disk.
type SyncMarker struct {
	file vfs.File
	path string
	// boot and registrationsBoot start a valid marker of format 1 and of format 2.
	boot, registrationsBoot [sha256.Size]byte
	// markMutex admits one RecordUnclaimed at a time, which sets hasRecordedUnclaimed.
	markMutex            sync.Mutex
	hasRecordedUnclaimed atomic.Bool
}

// OpenSyncMarker opens or creates the sync marker file at path.
func OpenSyncMarker(fs vfs.FS, path, bootID string) (*SyncMarker, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open sync marker file: %w", err)
	}
	return &SyncMarker{
		file: file, path: path,
		boot: sha256.Sum256([]byte(syncMarkerFormat + bootID)), registrationsBoot: sha256.Sum256([]byte(registrationsFormat + bootID)),
	}, nil
}

// readContent returns the fields and the trailer of a valid marker, or nil, and its registrations.
func (w *SyncMarker) readContent() (fields []byte, registrations Incarnations, err error) {
	content, err := io.ReadAll(io.NewSectionReader(w.file, 0, math.MaxInt32))
	if err != nil {
		return nil, nil, fmt.Errorf("read sync marker file %s: %w", w.path, err)
	}
	if len(content) < syncMarkerBytes {
		return nil, nil, nil
	}
	fields = make([]byte, syncMarkerBytes+trailerBytes-sha256.Size)
	rest := content[sha256.Size+copy(fields, content[sha256.Size:]):]
	switch [sha256.Size]byte(content) {
	case w.boot:
		return fields, Incarnations{}, nil
	case w.registrationsBoot:
		decoder := codec.NewDecoder(rest)
		registrations = ReadIncarnations(&decoder)
		decoder.ReadRemainder() // The end of a longer, earlier encoding.
		if decoder.Finish() == nil {
			return fields, registrations, nil
		}
	}
	return nil, nil, nil
}

// GetRegistrations returns what RecordRegistration has stored since the last RecordSync.
func (w *SyncMarker) GetRegistrations() (Incarnations, error) {
	_, registrations, err := w.readContent()
	return registrations, err
}

// RecordRegistration stores a peer's incarnation while the WAL accepts no write. It leaves an
// invalid marker unchanged, because the next start then queries the peers.
func (w *SyncMarker) RecordRegistration(peerID ledger.NodeID, incarnation Incarnation) error {
	fields, registrations, err := w.readContent()
	if fields == nil || len(registrations.Merge(Incarnations{peerID: incarnation})) == 0 {
		return err
	}
	return w.writeAt(registrations.AppendEncoding(slices.Concat(w.registrationsBoot[:], fields)), 0)
}

// CheckDisk compares the sync marker with what the WAL recovered.
func (w *SyncMarker) CheckDisk(writerID WriterID, certified Incarnation, sequence wal.Sequence) (DiskCheckResult, error) {
	fields, _, err := w.readContent()
	if fields == nil {
		return DiskUnverified, err
	}
	decoder := codec.NewDecoder(fields)
	recordedID, claimantID, recordedSequence := WriterID(decoder.ReadUint64()), WriterID(decoder.ReadUint64()), wal.Sequence(decoder.ReadUint64())
	if trailerID, incarnation := WriterID(decoder.ReadUint64()), Incarnation(decoder.ReadUint64()); trailerID == recordedID && certified > incarnation {
		// The disk has since rejoined on another host, so the marker is the outdated one.
		return DiskUnverified, nil
	}
	if writerID != recordedID && writerID != claimantID || sequence < recordedSequence {
		return DiskIsOutdated, nil
	}
	return DiskIsCurrent, nil
}

// RecordSync must follow each WAL sync and precede the messages that depend on it.
// It discards the registrations, which the WAL must hold by then.
func (w *SyncMarker) RecordSync(writerID WriterID, sequence wal.Sequence) error {
	content := w.encodeFields(writerID, writerID, sequence)
	return w.writeAt(content[:], 0)
}

// RecordClaim must precede the write that replaces writerID by claimantID on a
// current disk. Until the next RecordSync, the disk is current with either. The format and the registrations stay, because that write may fail.
func (w *SyncMarker) RecordClaim(writerID, claimantID WriterID, sequence wal.Sequence) error {
	content := w.encodeFields(writerID, claimantID, sequence)
	return w.writeAt(content[sha256.Size:], sha256.Size)
}

func (w *SyncMarker) encodeFields(writerID, claimantID WriterID, sequence wal.Sequence) (content [syncMarkerBytes]byte) {
	copy(content[:], w.boot[:])
	for index, field := range [...]uint64{uint64(writerID), uint64(claimantID), uint64(sequence)} {
		binary.LittleEndian.PutUint64(content[sha256.Size+8*index:], field)
	}
	return content
}

// RecordIncarnation follows the first RecordSync of writerID.
func (w *SyncMarker) RecordIncarnation(writerID WriterID, certified Incarnation) error {
	trailer := binary.LittleEndian.AppendUint64(nil, uint64(writerID))
	return w.writeAt(binary.LittleEndian.AppendUint64(trailer, uint64(certified)), syncMarkerBytes)
}

// Revoke makes the next start query its peers.
func (w *SyncMarker) Revoke() error {
	return w.writeAt(make([]byte, syncMarkerBytes), 0)
}

func (w *SyncMarker) writeAt(content []byte, offset int64) error {
	if _, err := w.file.WriteAt(content, offset); err != nil {
		return fmt.Errorf("write sync marker file %s: %w", w.path, err)
	}
	return nil
}

// Close closes the file and leaves its content.
func (w *SyncMarker) Close() error {
	return w.file.Close()
}
