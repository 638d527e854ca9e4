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

// A witness file is one write of a fixed size: the SHA-256 of the format
// version and the boot ID, then two writer IDs and the WAL sequence.
const (
	witnessFormat = "ledgerkv witness 1\n"
	witnessBytes  = sha256.Size + 3*8
)

// WriterID is random for each start of a node, and is stored on the disk before
// that start makes a promise. WAL sequences compare only under one WriterID:
// two starts may continue two copies of a disk differently.
type WriterID uint64

// Verdict is what a witness says about a disk.
type Verdict uint8

// The verdicts.
const (
	// NoProof follows a reboot or an unfinished poll.
	NoProof Verdict = iota
	// DiskIsCurrent means that the disk holds every promise of this node.
	DiskIsCurrent
	// DiskIsOutdated means that the node has synced more than the disk holds.
	DiskIsOutdated
)

// Witness records the last synced WAL write in volatile storage, where it
// survives the process but is not copied or restored along with the disk.
type Witness struct {
	file vfs.File
	path string
	boot [sha256.Size]byte
}

// OpenWitness opens or creates the witness file at path.
func OpenWitness(fs vfs.FS, path, bootID string) (*Witness, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open witness file: %w", err)
	}
	return &Witness{file: file, path: path, boot: sha256.Sum256([]byte(witnessFormat + bootID))}, nil
}

// CheckDisk compares the witness with what the WAL recovered.
func (w *Witness) CheckDisk(writerID WriterID, sequence wal.Sequence) (Verdict, error) {
	var content [witnessBytes]byte
	if _, err := w.file.ReadAt(content[:], 0); errors.Is(err, io.EOF) {
		return NoProof, nil
	} else if err != nil {
		return NoProof, fmt.Errorf("read witness file %s: %w", w.path, err)
	}
	if [sha256.Size]byte(content[:]) != w.boot {
		return NoProof, nil
	}
	decoder := codec.NewDecoder(content[sha256.Size:])
	witnessedID, claimantID, witnessedSequence := WriterID(decoder.ReadUint64()), WriterID(decoder.ReadUint64()), wal.Sequence(decoder.ReadUint64())
	if writerID != witnessedID && writerID != claimantID || sequence < witnessedSequence {
		return DiskIsOutdated, nil
	}
	return DiskIsCurrent, nil
}

// RecordSync must follow each WAL sync and precede the messages that depend on it.
func (w *Witness) RecordSync(writerID WriterID, sequence wal.Sequence) error {
	return w.RecordClaim(writerID, writerID, sequence)
}

// RecordClaim must precede the write that replaces writerID by claimantID on a
// current disk. Until the next RecordSync, the disk is current with either.
func (w *Witness) RecordClaim(writerID, claimantID WriterID, sequence wal.Sequence) error {
	var content [witnessBytes]byte
	copy(content[:], w.boot[:])
	for index, field := range [...]uint64{uint64(writerID), uint64(claimantID), uint64(sequence)} {
		binary.LittleEndian.PutUint64(content[sha256.Size+8*index:], field)
	}
	return w.writeContent(content)
}

// Revoke makes the next start poll its peers.
func (w *Witness) Revoke() error {
	return w.writeContent([witnessBytes]byte{})
}

func (w *Witness) writeContent(content [witnessBytes]byte) error {
	if _, err := w.file.WriteAt(content[:], 0); err != nil {
		return fmt.Errorf("write witness file %s: %w", w.path, err)
	}
	return nil
}

// Close closes the file and leaves its content.
func (w *Witness) Close() error {
	return w.file.Close()
}
