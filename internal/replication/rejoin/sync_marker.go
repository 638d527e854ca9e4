package rejoin

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

// A sync marker file is one write of a fixed size: the SHA-256 of the format
// version and the boot ID, then two writer IDs and the WAL sequence. A trailer,
// which release 0.1.0 neither reads nor updates, holds a writer ID and its incarnation.
const (
	syncMarkerFormat = "ledgerkv witness 1\n"
	syncMarkerBytes  = sha256.Size + 3*8
	trailerBytes     = 2 * 8
)

// WriterID is random for each start of a node, and is stored on the disk before
// that start makes a promise. WAL sequences compare only under one WriterID:
// two starts may continue two copies of a disk differently.
type WriterID uint64

// DroppedTailWriterID replaces the WriterID of an unverified disk whose last WAL write was invalid. That write
// may have been synced and acknowledged, so no operator can confirm the disk. The next recovery query replaces it.
const DroppedTailWriterID WriterID = 1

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
	boot [sha256.Size]byte
}

// OpenSyncMarker opens or creates the sync marker file at path.
func OpenSyncMarker(fs vfs.FS, path, bootID string) (*SyncMarker, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open sync marker file: %w", err)
	}
	return &SyncMarker{file: file, path: path, boot: sha256.Sum256([]byte(syncMarkerFormat + bootID))}, nil
}

// CheckDisk compares the sync marker with what the WAL recovered.
func (w *SyncMarker) CheckDisk(writerID WriterID, certified Incarnation, sequence wal.Sequence) (DiskCheckResult, error) {
	var content [syncMarkerBytes + trailerBytes]byte
	readBytes, err := w.file.ReadAt(content[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return DiskUnverified, fmt.Errorf("read sync marker file %s: %w", w.path, err)
	}
	if readBytes < syncMarkerBytes || [sha256.Size]byte(content[:]) != w.boot {
		return DiskUnverified, nil
	}
	decoder := codec.NewDecoder(content[sha256.Size:])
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
func (w *SyncMarker) RecordSync(writerID WriterID, sequence wal.Sequence) error {
	return w.RecordClaim(writerID, writerID, sequence)
}

// RecordClaim must precede the write that replaces writerID by claimantID on a
// current disk. Until the next RecordSync, the disk is current with either.
func (w *SyncMarker) RecordClaim(writerID, claimantID WriterID, sequence wal.Sequence) error {
	var content [syncMarkerBytes]byte
	copy(content[:], w.boot[:])
	for index, field := range [...]uint64{uint64(writerID), uint64(claimantID), uint64(sequence)} {
		binary.LittleEndian.PutUint64(content[sha256.Size+8*index:], field)
	}
	return w.writeAt(content[:], 0)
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
