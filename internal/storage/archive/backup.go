package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// A backup is an archive without attestations, and with a tail: a copy of the open chunk.
const (
	tailDirectory = "tails"
	// keptTailCount lets a reader finish while the next backup completes.
	keptTailCount = 2
)

// BackupPlan is one node's offer of a backup, the response of GET /v1/backup.
type BackupPlan struct {
	FormatVersion int               `json:"format_version"`
	Genesis       *ledger.Genesis   `json:"genesis"`
	Chain         []ledger.Handover `json:"chain"`
	// RequiredVersion is the last transaction at the time of the request. A
	// checkpoint record through LastVersion covers it and the snapshot.
	RequiredVersion ledger.Version `json:"required_version"`
	LastVersion     ledger.Version `json:"last_version"`
	// Snapshot has version 0 if the node retains none. Its files have no hash yet.
	Snapshot Snapshot `json:"snapshot"`
	// ChunkHeader is that of the chunk with the snapshot record, or of the node's first local chunk if that is later.
	ChunkHeader []byte `json:"chunk_header"`
	LeaseID     string `json:"lease_id"`
}

// NewBackupPlan returns a plan without versions or snapshot.
func NewBackupPlan(genesis *ledger.Genesis, leaseID string) *BackupPlan {
	return &BackupPlan{FormatVersion: formatVersion, Genesis: genesis, LeaseID: leaseID}
}

// ParseBackupPlan decodes a plan. It authenticates nothing.
func ParseBackupPlan(content []byte) (*BackupPlan, error) {
	plan := &BackupPlan{}
	err := decodeVersionedJSON(content, plan)
	if err == nil && plan.Genesis == nil {
		err = errors.New("field genesis is missing")
	}
	if err == nil {
		err = plan.Genesis.Validate()
	}
	if err == nil {
		err = plan.Snapshot.validateFiles()
	}
	if err != nil {
		return nil, fmt.Errorf("parse backup plan: %w", err)
	}
	return plan, nil
}

// GetFileID names Snapshot.Files[index] on the node that made the plan.
func (p *BackupPlan) GetFileID(index int) string {
	return p.LeaseID + "." + strconv.Itoa(index)
}

// IsWrittenByNodes reports whether a is a cluster's own archive, and not a backup.
func (a *Archive) IsWrittenByNodes(ctx context.Context) (bool, error) {
	objects, err := a.bucket.ListObjects(ctx, a.getName(attestationDirectory), "", 1)
	return len(objects) > 0, err
}

// createVerifiedObject stores content, unless it exists, and reads it back.
func (a *Archive) createVerifiedObject(ctx context.Context, name string, content []byte) error {
	return retryRequest(ctx, func() error {
		if err := ignoreExists(objectstore.CreateSmallObject(ctx, a.bucket, name, content)); err != nil {
			return err
		}
		return a.copyVerifiedObject(ctx, name, objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}, io.Discard)
	})
}

// WriteChunk stores a sealed chunk. It fails with ErrDamaged if other bytes have its name.
func (a *Archive) WriteChunk(ctx context.Context, name ledger.ChunkName, content []byte) error {
	digest := objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}
	return retryRequest(ctx, func() error { return a.storeChunk(ctx, name, bytes.NewReader(content), digest, nil) })
}

// WriteTail stores the open chunk that holds versions first through last.
func (a *Archive) WriteTail(ctx context.Context, first, last ledger.Version, content []byte) error {
	name := a.getName(tailDirectory, fmt.Sprintf("%020d-%s", last, ledger.ChunkName{FirstVersion: first}))
	if err := a.createVerifiedObject(ctx, name, content); err != nil {
		return err
	}
	tails, err := a.listTails(ctx)
	for _, superseded := range tails[:max(len(tails)-keptTailCount, 0)] {
		// A bucket may forbid deletions, which costs only space.
		_ = a.bucket.DeleteObject(ctx, superseded.objectName)
	}
	return err
}

type tail struct {
	name       ledger.ChunkName
	objectName string
}

// listTails returns the tails in ascending order of their last version.
func (a *Archive) listTails(ctx context.Context) (tails []tail, err error) {
	const prefixLength = len("00000000000000000000-")
	for object, err := range objectstore.IterateObjects(ctx, a.bucket, a.getName(tailDirectory), "") {
		if err != nil {
			return nil, err
		}
		baseName := path.Base(object.Name)
		if name, isChunk := ledger.ParseChunkName(baseName[min(prefixLength, len(baseName)):]); isChunk && !name.IsSealed() {
			tails = append(tails, tail{name: name, objectName: object.Name})
		}
	}
	return tails, nil
}

// WriteSnapshot completes a snapshot whose files are stored. With a keptCount
// of at least 2, it then deletes all but that many snapshots.
func (a *Archive) WriteSnapshot(ctx context.Context, stored Snapshot, keptCount int) error {
	return retryRequest(ctx, func() error {
		if err := ignoreExists(a.createJSON(ctx, a.getSnapshotName(stored.GetVersion()), stored)); err != nil || keptCount == 0 {
			return err
		}
		return a.expireSnapshots(ctx, keptCount)
	})
}
