package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// ErrOtherHistory reports a location whose records are no prefix of this
// ledger, although it has the same ID: after a forced rejoin that lost
// records, or a second deployment of one init.
var ErrOtherHistory = errors.New("the location holds another history of this ledger")

// maxSkippedChunkCount chunks with a damaged trailer are passed over in search of a root.
const maxSkippedChunkCount = 16

// CheckHistory fails with ErrOtherHistory unless a holds only a prefix of the
// ledger of genesis. It passes compare the root of the last chunk, and those of a
// later handover and snapshot; a root commits to every earlier record. compare
// fails with ErrOtherHistory if the ledger has another root at that version, or ends before it.
func (a *Archive) CheckHistory(ctx context.Context, genesis *ledger.Genesis, compare func(ledger.Checkpoint) error) error {
	check := HistoryCheck{Archive: a, Genesis: genesis, CompareRoot: compare}
	_, err := check.CompareEnd(ctx, 0, math.MaxUint64)
	return cmp.Or(check.DescriptionFailure, err)
}

// HistoryCheck passes over a damaged object, which says nothing about the history.
type HistoryCheck struct {
	*Archive
	Genesis     *ledger.Genesis
	CompareRoot func(ledger.Checkpoint) error
	// MatchedVersion is the highest version whose root was equal.
	MatchedVersion ledger.Version
	HasDescription bool
	// DescriptionFailure is ErrDamaged for a malformed description, and ErrOtherHistory for one with another trust.json.
	DescriptionFailure error
	// DamagedChunks holds the last chunks that were passed over.
	DamagedChunks map[ledger.ChunkName]error
}

// CompareEnd returns the last chunk that starts before version limit, which it expects at or after version hint.
func (c *HistoryCheck) CompareEnd(ctx context.Context, hint, limit ledger.Version) (ledger.ChunkName, error) {
	stored, err := c.ReadGenesis(ctx)
	if c.HasDescription = err == nil; err == nil && !bytes.Equal(stored.GetRecord().Payload, c.Genesis.GetRecord().Payload) {
		err = fmt.Errorf("%w: object %q has another trust.json", ErrOtherHistory, c.GetObjectName(DescriptionName))
	}
	if IsContentError(err) && !errors.Is(err, errUnsupportedFormat) {
		c.HasDescription, c.DescriptionFailure = true, err
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return ledger.ChunkName{}, err
	}
	last, err := c.FindLastChunk(ctx, hint, limit)
	if err == nil {
		err = c.compareLastChunk(ctx, last)
	}
	if err == nil {
		err = c.compareLastHandover(ctx)
	}
	if err == nil {
		err = c.compareLastSnapshot(ctx)
	}
	return last.Name, err
}

func (c *HistoryCheck) compareRoot(objectName string, stored ledger.Checkpoint) error {
	if stored.Version <= c.MatchedVersion {
		return nil
	}
	if err := c.CompareRoot(ledger.Checkpoint{Version: stored.Version, Root: stored.Root}); err != nil {
		return fmt.Errorf("object %q: %w", objectName, err)
	}
	c.MatchedVersion = stored.Version
	return nil
}

func (c *HistoryCheck) compareLastChunk(ctx context.Context, last StoredChunk) error {
	for skippedCount := 0; last.Name.IsSealed(); skippedCount++ {
		end, err := c.readChunkTrailer(ctx, last)
		switch {
		case err == nil:
			if err := c.compareRoot(last.ObjectName, end); !errors.Is(err, ErrAcceptedLoss) || skippedCount == maxSkippedChunkCount {
				return ignoreAcceptedLoss(err)
			}
		case !errors.Is(err, ErrDamaged) || skippedCount == maxSkippedChunkCount:
			return err
		default:
			if c.DamagedChunks == nil {
				c.DamagedChunks = map[ledger.ChunkName]error{}
			}
			c.DamagedChunks[last.Name] = err
		}
		first := last.Name.FirstVersion
		if last, err = c.FindLastChunk(ctx, first-min(first, 2*(last.Name.LastVersion-first+1)), first); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) readChunkTrailer(ctx context.Context, stored StoredChunk) (ledger.Checkpoint, error) {
	trailer, err := a.ReadContentEnd(ctx, stored.ObjectName, stored.SizeBytes, ledger.ChunkTrailerBytes)
	if err != nil {
		return ledger.Checkpoint{}, err
	}
	end, err := ledger.ParseChunkTrailer(trailer)
	if err != nil {
		return end, fmt.Errorf("%w: object %q: %s", ErrDamaged, stored.ObjectName, err.Error())
	}
	return end, nil
}

func (c *HistoryCheck) compareLastHandover(ctx context.Context) error {
	var lastName string
	for object, err := range objectstore.IterateObjects(ctx, c.Bucket, c.GetObjectName(handoverDirectory), "") {
		if err != nil {
			return err
		}
		lastName = object.Name
	}
	if lastName == "" {
		return nil
	}
	var stored handoverObject
	if err := c.readJSON(ctx, lastName, &stored); err != nil {
		return IgnoreDamage(err)
	}
	// A note that does not parse has version 0, and CheckHandovers reports it.
	checkpoint, _ := c.Genesis.ParseNote([]byte(stored.Checkpoint))
	return c.confirmConflict(ctx, c.compareRoot(lastName, checkpoint), Snapshot{})
}

func (c *HistoryCheck) compareLastSnapshot(ctx context.Context) error {
	versions, err := c.ListSnapshots(ctx)
	if err != nil || len(versions) == 0 || versions[len(versions)-1] <= c.MatchedVersion {
		return err
	}
	stored, err := c.ReadSnapshot(ctx, versions[len(versions)-1])
	if err != nil {
		return IgnoreDamage(MarkMissingAsDamage(err))
	}
	checkpoint := ledger.Checkpoint{Version: stored.GetVersion()}
	// A root that does not parse fails the comparison.
	root, _ := hex.DecodeString(stored.Manifest.TreeRoot)
	copy(checkpoint.Root[:], root)
	return c.confirmConflict(ctx, c.compareRoot(c.GetSnapshotName(checkpoint.Version), checkpoint), stored)
}

// confirmConflict returns conflict, unless the signatures show that the handovers or stored are damaged.
// JSON objects have no checksum, so their damage would otherwise pass for another history.
func (c *HistoryCheck) confirmConflict(ctx context.Context, conflict error, stored Snapshot) error {
	if !errors.Is(conflict, ErrOtherHistory) {
		return ignoreAcceptedLoss(conflict)
	}
	verifier, err := c.LoadVerifier(ctx, c.Genesis)
	if err == nil && stored.Statement != "" {
		_, err = stored.OpenStatement(verifier)
	}
	for _, damage := range []error{ErrDamaged, ledger.ErrCorrupt, ledger.ErrInvalidMembership, ledger.ErrInvalidCheckpoint, ledger.ErrInvalidStateStatement} {
		if errors.Is(err, damage) {
			return nil
		}
	}
	return cmp.Or(err, conflict)
}

func IgnoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// CheckHandovers fails with ErrDamaged unless a holds each handover of chain. It stores those that are missing.
func (a *Archive) CheckHandovers(ctx context.Context, chain []ledger.Handover) error {
	for index, expected := range chain {
		var stored handoverObject
		err := a.readJSON(ctx, a.GetHandoverName(index), &stored)
		if errors.Is(err, objectstore.ErrNotFound) {
			err = a.WriteHandovers(ctx, chain[:index+1], index)
		} else if err == nil && (!bytes.Equal(stored.Record, expected.Record) || stored.Checkpoint != expected.Checkpoint) {
			err = fmt.Errorf("%w: object %q is not handover %d of this ledger", ErrDamaged, a.GetHandoverName(index), index+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrAcceptedLoss ends a comparison with the archive that needs a lost chunk. An earlier object is compared instead.
var ErrAcceptedLoss = errors.New("the local records are lost within accept_loss_through")

func ignoreAcceptedLoss(err error) error {
	if errors.Is(err, ErrAcceptedLoss) {
		return nil
	}
	return err
}

// IsContentError distinguishes what is wrong with the content of the archive from a failure to reach it.
func IsContentError(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, ErrOtherHistory)
}
