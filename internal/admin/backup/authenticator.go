// Package backup copies a running cluster to a bucket in the layout of package
// archive, and starts a new ledger from a backup, an archive, or the data
// directories that survive a lost majority. docs/backup.md describes all three.
//
// Invariants:
//  1. No source is modified: not a backup, an archive, or a survivor's directory.
//  2. A new ledger continues the versions and the Merkle tree of its parent, from a
//     term above every term that the parent can have used.
//  3. The output directory appears whole, or not at all.
package backup

import (
	"bytes"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// unsignedBufferBytes of frames wait for a checkpoint. Only the restored records of release 0.1.0 exceed it.
const unsignedBufferBytes = 128 << 20

// errNotAuthentic reports records that the keys of trust.json do not authenticate.
var errNotAuthentic = errors.New("records are not authentic")

// authenticator passes consecutive frames to visit once a checkpoint covers
// them. Beyond maxUnsignedBytes it passes them earlier, so a caller relies on a
// frame only if its version is at most signedVersion.
type authenticator struct {
	verifier         *ledger.Verifier
	maxUnsignedBytes int
	// visit owns the frame, which is the last leaf of tree during the call.
	visit func(frame []byte) error
	// tree starts from an untrusted chunk header, which the first root authenticates.
	tree          ledger.Tree
	signedVersion ledger.Version

	unsigned      [][]byte
	unsignedBytes int
}

func getRecordKind(frame []byte) ledger.RecordKind {
	return ledger.GetRecordKind(frame[ledger.FrameHeaderBytes])
}

// getLastVersion returns the version of the last added frame.
func (a *authenticator) getLastVersion() ledger.Version {
	return a.tree.GetSize() + ledger.Version(len(a.unsigned))
}

// addFrame copies a frame whose checksum is verified.
func (a *authenticator) addFrame(frame []byte) error {
	if getRecordKind(frame) == ledger.KindCheckpoint {
		if err := a.addCheckpoint(frame); err != nil {
			return err
		}
	}
	a.unsigned, a.unsignedBytes = append(a.unsigned, bytes.Clone(frame)), a.unsignedBytes+len(frame)
	for a.unsignedBytes > a.maxUnsignedBytes {
		if err := a.releaseFrames(1); err != nil {
			return err
		}
	}
	return nil
}

func (a *authenticator) addCheckpoint(frame []byte) error {
	var record ledger.Record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	checkpoint, err := a.verifier.OpenNote(record.Payload)
	switch {
	case err != nil:
		return fmt.Errorf("%w: checkpoint record %s: %w", errNotAuthentic, record.ID, err)
	case checkpoint.Version > a.getLastVersion():
		return fmt.Errorf("%w: checkpoint record %s covers the later version %d", errNotAuthentic, record.ID, checkpoint.Version)
	case checkpoint.Version < a.tree.GetSize():
		return nil
	}
	covered, tree := a.unsigned[:checkpoint.Version-a.tree.GetSize()], a.tree
	for _, frame := range covered {
		tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
	}
	if root := tree.GetRootHash(); root != checkpoint.Root {
		return fmt.Errorf("%w: the signed root of version %d is %s, computed %s", errNotAuthentic, checkpoint.Version, checkpoint.Root, root)
	}
	a.signedVersion = checkpoint.Version
	return a.releaseFrames(len(covered))
}

// releaseFrames passes the oldest count frames to visit.
func (a *authenticator) releaseFrames(count int) error {
	for range count {
		frame := a.unsigned[0]
		a.unsigned[0], a.unsigned, a.unsignedBytes = nil, a.unsigned[1:], a.unsignedBytes-len(frame)
		a.tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
		if err := a.visit(frame); err != nil {
			return err
		}
	}
	return nil
}

// releaseTail passes the frames that no checkpoint covers to visit.
func (a *authenticator) releaseTail() error {
	return a.releaseFrames(len(a.unsigned))
}

// discardTail drops the frames that no checkpoint covers.
func (a *authenticator) discardTail() {
	a.unsigned, a.unsignedBytes = nil, 0
}
