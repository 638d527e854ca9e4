package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// A backup is an archive without attestations, and with a tail: a copy of the open chunk.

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
	// ClusterVersion is 0 from release 0.1.0.
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
}

// SnapshotSelection is the value of the header Ledger-Snapshot, with which a backup requests a plan.
type SnapshotSelection string

const (
	// SelectNewest and SelectOldest select among the retained snapshot points.
	SelectNewest SnapshotSelection = "newest"
	SelectOldest SnapshotSelection = "oldest"
	// SelectAny is SelectNewest, or else the newest flush point.
	SelectAny SnapshotSelection = "any"
)

// NewBackupPlan returns a plan without versions or snapshot.
func NewBackupPlan(genesis *ledger.Genesis, leaseID string) *BackupPlan {
	return &BackupPlan{FormatVersion: FormatVersion, Genesis: genesis, LeaseID: leaseID}
}

// ParseBackupPlan decodes a plan. It authenticates nothing.
func ParseBackupPlan(content []byte) (*BackupPlan, error) {
	plan := &BackupPlan{}
	err := DecodeVersionedJSON(content, plan)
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

// NeedsSnapshot reports whether the ledger's records alone do not give its state: a restore
// lacked the first of them, or release 0.1.0 kept the parent's transaction IDs only in the store.
func (p *BackupPlan) NeedsSnapshot() bool {
	return p.Genesis.GetCopiedParent() != nil || p.Genesis.GetFirstAvailableVersion() > ledger.GenesisID.Version
}

// GetFileID names Snapshot.Files[index] on the node that made the plan.
func (p *BackupPlan) GetFileID(index int) string {
	return p.LeaseID + "." + strconv.Itoa(index)
}

// IsWrittenByNodes reports whether a is a cluster's own archive, and not a backup.
func (a *Archive) IsWrittenByNodes(ctx context.Context) (bool, error) {
	// An archive can briefly have chunks alone, between the removal of its increments and its first attestation.
	var stored description
	if err := a.readJSON(ctx, a.GetObjectName(DescriptionName), &stored); objectstore.IsRequestFailure(err) {
		return false, err
	} else if err == nil && stored.IsWrittenByNodes {
		return true, nil
	}
	for _, directory := range []string{IncrementDirectory, AttestationDirectory} {
		if objects, err := a.Bucket.ListObjects(ctx, a.GetObjectName(directory), "", 1); err != nil || len(objects) > 0 {
			return len(objects) > 0, err
		}
	}
	return false, nil
}

// createVerifiedObject stores content, unless it exists, and reads it back.
func (a *Archive) createVerifiedObject(ctx context.Context, name string, content []byte) error {
	return RetryRequest(ctx, func() error {
		if err := IgnoreExists(objectstore.CreateSmallObject(ctx, a.Bucket, name, content)); err != nil {
			return err
		}
		return a.CopyVerifiedObject(ctx, name, objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}, io.Discard)
	})
}

// WriteChunk stores a sealed chunk. It fails with ErrDamaged if other bytes have its name.
func (a *Archive) WriteChunk(ctx context.Context, name ledger.ChunkName, content []byte) error {
	return a.writeVerifiedChunk(ctx, name, newMemorySource(content))
}

func (a *Archive) writeVerifiedChunk(ctx context.Context, name ledger.ChunkName, source ContentSource) error {
	return RetryRequest(ctx, func() error {
		digest, err := a.CreateChunk(ctx, name, source, nil)
		if err != nil {
			return err
		}
		return a.CompareChunk(ctx, name, digest, nil)
	})
}

// WriteSnapshot completes a snapshot whose files are stored, unless a concurrent backup has completed that version.
func (a *Archive) WriteSnapshot(ctx context.Context, stored Snapshot) error {
	err := a.createVerifiedJSON(ctx, a.GetSnapshotName(stored.GetVersion()), stored)
	if errors.Is(err, ErrDamaged) {
		_, err = a.ReadSnapshot(ctx, stored.GetVersion())
	}
	return err
}

// ExpireSnapshots deletes all but the newest keptCount snapshots, at least 2.
func (d Destination) ExpireSnapshots(ctx context.Context, keptCount int) error {
	return RetryRequest(ctx, func() error { return d.Archive.ExpireSnapshots(ctx, keptCount, 0) })
}

func (a *Archive) createVerifiedJSON(ctx context.Context, name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return a.createVerifiedObject(ctx, name, append(content, '\n'))
}
