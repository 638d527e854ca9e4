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
	check := historyCheck{Archive: a, genesis: genesis, compare: compare}
	_, err := check.compareEnd(ctx, 0, math.MaxUint64)
	return cmp.Or(check.descriptionFailure, err)
}

// historyCheck passes over a damaged object, which says nothing about the history.
type historyCheck struct {
	*Archive
	genesis *ledger.Genesis
	compare func(ledger.Checkpoint) error
	// matchedVersion is the highest version whose root was equal.
	matchedVersion ledger.Version
	hasDescription bool
	// descriptionFailure is ErrDamaged for a malformed description, and ErrOtherHistory for one with another trust.json.
	descriptionFailure error
	// damagedChunks holds the last chunks that were passed over.
	damagedChunks map[ledger.ChunkName]error
}

// compareEnd returns the last chunk that starts before version limit, which it expects at or after version hint.
func (c *historyCheck) compareEnd(ctx context.Context, hint, limit ledger.Version) (ledger.ChunkName, error) {
	stored, err := c.ReadGenesis(ctx)
	if c.hasDescription = err == nil; err == nil && !bytes.Equal(stored.GetRecord().Payload, c.genesis.GetRecord().Payload) {
		err = fmt.Errorf("%w: object %q has another trust.json", ErrOtherHistory, c.getName(descriptionName))
	}
	if isAlarmCause(err) && !errors.Is(err, errUnsupportedFormat) {
		c.hasDescription, c.descriptionFailure = true, err
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return ledger.ChunkName{}, err
	}
	last, err := c.findLastChunk(ctx, hint, limit)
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

func (c *historyCheck) compareRoot(objectName string, stored ledger.Checkpoint) error {
	if stored.Version <= c.matchedVersion {
		return nil
	}
	if err := c.compare(ledger.Checkpoint{Version: stored.Version, Root: stored.Root}); err != nil {
		return fmt.Errorf("object %q: %w", objectName, err)
	}
	c.matchedVersion = stored.Version
	return nil
}

func (c *historyCheck) compareLastChunk(ctx context.Context, last StoredChunk) error {
	for skippedCount := 0; last.Name.IsSealed(); skippedCount++ {
		end, err := c.readChunkTrailer(ctx, last)
		switch {
		case err == nil:
			if err := c.compareRoot(last.ObjectName, end); !errors.Is(err, errAcceptedLoss) || skippedCount == maxSkippedChunkCount {
				return ignoreAcceptedLoss(err)
			}
		case !errors.Is(err, ErrDamaged) || skippedCount == maxSkippedChunkCount:
			return err
		default:
			if c.damagedChunks == nil {
				c.damagedChunks = map[ledger.ChunkName]error{}
			}
			c.damagedChunks[last.Name] = err
		}
		first := last.Name.FirstVersion
		if last, err = c.findLastChunk(ctx, first-min(first, 2*(last.Name.LastVersion-first+1)), first); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) readChunkTrailer(ctx context.Context, stored StoredChunk) (ledger.Checkpoint, error) {
	trailer, err := a.readContentEnd(ctx, stored.ObjectName, stored.SizeBytes, ledger.ChunkTrailerBytes)
	if err != nil {
		return ledger.Checkpoint{}, err
	}
	end, err := ledger.ParseChunkTrailer(trailer)
	if err != nil {
		return end, fmt.Errorf("%w: object %q: %s", ErrDamaged, stored.ObjectName, err.Error())
	}
	return end, nil
}

func (c *historyCheck) compareLastHandover(ctx context.Context) error {
	var lastName string
	for object, err := range objectstore.IterateObjects(ctx, c.bucket, c.getName(handoverDirectory), "") {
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
		return ignoreDamage(err)
	}
	// A note that does not parse has version 0, and CheckHandovers reports it.
	checkpoint, _ := c.genesis.ParseNote([]byte(stored.Checkpoint))
	return c.confirmConflict(ctx, c.compareRoot(lastName, checkpoint), Snapshot{})
}

func (c *historyCheck) compareLastSnapshot(ctx context.Context) error {
	versions, err := c.ListSnapshots(ctx)
	if err != nil || len(versions) == 0 || versions[len(versions)-1] <= c.matchedVersion {
		return err
	}
	stored, err := c.ReadSnapshot(ctx, versions[len(versions)-1])
	if err != nil {
		return ignoreDamage(markMissingAsDamage(err))
	}
	checkpoint := ledger.Checkpoint{Version: stored.GetVersion()}
	// A root that does not parse fails the comparison.
	root, _ := hex.DecodeString(stored.Manifest.TreeRoot)
	copy(checkpoint.Root[:], root)
	return c.confirmConflict(ctx, c.compareRoot(c.getSnapshotName(checkpoint.Version), checkpoint), stored)
}

// confirmConflict returns conflict, unless the signatures show that the handovers or stored are damaged.
// JSON objects have no checksum, so their damage would otherwise pass for another history.
func (c *historyCheck) confirmConflict(ctx context.Context, conflict error, stored Snapshot) error {
	if !errors.Is(conflict, ErrOtherHistory) {
		return ignoreAcceptedLoss(conflict)
	}
	verifier, err := c.LoadVerifier(ctx, c.genesis)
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

func ignoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// CheckHandovers fails with ErrDamaged unless a holds each handover of chain. It stores those that are missing.
func (a *Archive) CheckHandovers(ctx context.Context, chain []ledger.Handover) error {
	for index, expected := range chain {
		var stored handoverObject
		err := a.readJSON(ctx, a.getHandoverName(index), &stored)
		if errors.Is(err, objectstore.ErrNotFound) {
			err = a.WriteHandovers(ctx, chain[:index+1], index)
		} else if err == nil && (!bytes.Equal(stored.Record, expected.Record) || stored.Checkpoint != expected.Checkpoint) {
			err = fmt.Errorf("%w: object %q is not handover %d of this ledger", ErrDamaged, a.getHandoverName(index), index+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
