// Package transfer reads a ledger's records and snapshots from a running cluster or from
// a bucket, and authenticates them. Backup, restore, recovery and the standby share it.
//
// Invariant: no source is trusted. A record counts once a majority's checkpoint covers it,
// and a snapshot once its rows have the hash that a majority signed.
package transfer

import (
	"bytes"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// UnsignedBufferBytes of frames wait for a checkpoint. Only the restored records of release 0.1.0 exceed it.
const UnsignedBufferBytes = 128 << 20

// ErrNotAuthentic reports records that the keys of trust.json do not authenticate.
var ErrNotAuthentic = errors.New("records are not authentic")

// Authenticator passes consecutive frames to Visit once a checkpoint covers
// them. Beyond MaxUnsignedBytes it passes them earlier, so a caller relies on a
// frame only if its version is at most SignedVersion.
type Authenticator struct {
	Verifier         *ledger.Verifier
	MaxUnsignedBytes int
	// Visit owns the frame, which is the last leaf of Tree during the call.
	Visit func(frame []byte) error
	// Tree starts from an untrusted chunk header, which the first root authenticates.
	Tree          ledger.Tree
	SignedVersion ledger.Version
	// SignedNote is the checkpoint of SignedVersion.
	SignedNote []byte
	// FollowsMembership advances Verifier with the added records. Otherwise it must already know every member.
	FollowsMembership bool

	unsigned      [][]byte
	unsignedBytes int
}

// GetFrameKind returns the kind of the record in frame.
func GetFrameKind(frame []byte) ledger.RecordKind {
	return ledger.GetRecordKind(frame[ledger.FrameHeaderBytes])
}

// GetLastVersion returns the version of the last added frame.
func (a *Authenticator) GetLastVersion() ledger.Version {
	return a.Tree.GetSize() + ledger.Version(len(a.unsigned))
}

// AddFrame copies a frame whose checksum is verified.
func (a *Authenticator) AddFrame(frame []byte) error {
	switch kind := GetFrameKind(frame); {
	case kind == ledger.KindCheckpoint:
		if err := a.addCheckpoint(frame); err != nil {
			return err
		}
	case kind == ledger.KindMembership && a.FollowsMembership:
		verifier, err := a.Verifier.AddMembershipRecord(frame[ledger.FrameHeaderBytes:])
		if err != nil {
			return fmt.Errorf("%w: membership record of version %d: %w", ErrNotAuthentic, a.GetLastVersion()+1, err)
		}
		a.Verifier = verifier
	}
	a.unsigned, a.unsignedBytes = append(a.unsigned, bytes.Clone(frame)), a.unsignedBytes+len(frame)
	for a.unsignedBytes > a.MaxUnsignedBytes {
		if err := a.releaseFrames(1); err != nil {
			return err
		}
	}
	return nil
}

func (a *Authenticator) addCheckpoint(frame []byte) error {
	var record ledger.Record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	var checkpoint ledger.Checkpoint
	var err error
	verifier := a.Verifier
	if a.FollowsMembership {
		verifier, checkpoint, err = verifier.AddCheckpointRecord(record.Payload)
	} else {
		checkpoint, err = verifier.OpenNote(record.Payload)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: checkpoint record %s: %w", ErrNotAuthentic, record.ID, err)
	case checkpoint.Version > a.GetLastVersion():
		return fmt.Errorf("%w: checkpoint record %s covers the later version %d", ErrNotAuthentic, record.ID, checkpoint.Version)
	case checkpoint.Version < a.Tree.GetSize():
		a.Verifier = verifier
		return nil
	}
	if err := a.ReleaseThrough(checkpoint); err != nil {
		return err
	}
	a.Verifier, a.SignedNote = verifier, bytes.Clone(record.Payload)
	return nil
}

// ReleaseThrough passes on the frames through a checkpoint that the caller trusts, if they have its root.
func (a *Authenticator) ReleaseThrough(checkpoint ledger.Checkpoint) error {
	if checkpoint.Version < a.Tree.GetSize() || checkpoint.Version > a.GetLastVersion() {
		return fmt.Errorf("%w: the root is that of version %d, expected %d to %d", ErrNotAuthentic, checkpoint.Version, a.Tree.GetSize(), a.GetLastVersion())
	}
	covered, tree := a.unsigned[:checkpoint.Version-a.Tree.GetSize()], a.Tree
	for _, frame := range covered {
		tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
	}
	if root := tree.GetRootHash(); root != checkpoint.Root {
		return fmt.Errorf("%w: the signed root of version %d is %s, computed %s", ErrNotAuthentic, checkpoint.Version, checkpoint.Root, root)
	}
	a.SignedVersion = checkpoint.Version
	return a.releaseFrames(len(covered))
}

// releaseFrames passes the oldest count frames to Visit.
func (a *Authenticator) releaseFrames(count int) error {
	for range count {
		frame := a.unsigned[0]
		a.unsigned[0], a.unsigned, a.unsignedBytes = nil, a.unsigned[1:], a.unsignedBytes-len(frame)
		a.Tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
		if err := a.Visit(frame); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseTail passes the frames that no checkpoint covers to Visit.
func (a *Authenticator) ReleaseTail() error {
	return a.releaseFrames(len(a.unsigned))
}

// DiscardTail drops the frames that no checkpoint covers.
func (a *Authenticator) DiscardTail() {
	a.unsigned, a.unsignedBytes = nil, 0
}

// ReleaseVerifiedRecords passes on the checkpoint and snapshot records that directly follow the signed ones. AddFrame and a store
// verify the content of those, but no signature covers their terms and times, so the caller must trust the source for these.
func (a *Authenticator) ReleaseVerifiedRecords() error {
	count := 0
	for count < len(a.unsigned) && (GetFrameKind(a.unsigned[count]) == ledger.KindCheckpoint || GetFrameKind(a.unsigned[count]) == ledger.KindSnapshot) {
		count++
	}
	return a.releaseFrames(count)
}

// ListUnsignedFrames returns the frames that wait for a checkpoint. The caller must not modify them.
func (a *Authenticator) ListUnsignedFrames() [][]byte {
	return a.unsigned
}

// GetUnsignedBytes returns their size.
func (a *Authenticator) GetUnsignedBytes() int {
	return a.unsignedBytes
}
