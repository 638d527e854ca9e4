package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// applyDeltas advances the open store.
func (s *session) applyDeltas(ctx context.Context, deltas []Delta) error {
	remainingFiles := Inventory{}.listFiles(deltas)
	for group := range slices.Chunk(deltas, deltaGroupCount) {
		if err := s.staging.resetAssembly(); err != nil {
			return err
		}
		paths, err := s.assembleDeltas(ctx, group)
		if err != nil {
			return err
		}
		s.startStep("applying deltas through log index %d of %d", group[len(group)-1].Index, deltas[len(deltas)-1].Index)
		if err := s.committed.ApplyDeltas(paths...); err != nil {
			return err
		}
		s.resetStagedBytes()
		remainingFiles = remainingFiles[len(group):]
		if err := s.staging.retainDownloads(remainingFiles); err != nil {
			return err
		}
	}
	return nil
}

// rebuildStore replaces the store and the snapshot files. It starts from the
// oldest retained base, so that every manifest of the peer is restorable here.
func (s *session) rebuildStore(ctx context.Context, inventory Inventory) (err error) {
	defer s.prepareBase(ctx, inventory)()
	deltas := inventory.selectDeltasAfter(inventory.BaseIndex)
	files := inventory.listFiles(deltas)
	var plannedBytes int64
	for _, file := range files {
		plannedBytes += file.SizeBytes
	}
	s.plannedBytes.Store(plannedBytes)
	defer s.plannedBytes.Store(0)
	if err := errors.Join(s.closeStore(), s.staging.resetAssembly(), s.staging.retainDownloads(files)); err != nil {
		return err
	}
	// The base comes last, so that its long verification is not lost if the peer fails meanwhile.
	prunedVersion := s.chunks.GetFirstLocalVersion() - 1 // A later round makes up for what this one defers.
	paths, err := s.assembleDeltas(ctx, deltas)
	if err != nil {
		return err
	}
	if len(paths) > 0 && prunedVersion > 0 {
		// The inventory does not show a pending membership record.
		last, err := store.VerifyDelta(s.Store.UseLargeReads(), paths[len(paths)-1])
		if err != nil {
			return err
		} else if version := last.Position.GetMaxPrunedVersion(); version < prunedVersion {
			return s.refuseLaggingPeer(ctx, "its store needs the root at version %d, and this node has pruned through version %d", version, prunedVersion)
		}
	}
	if len(inventory.BaseFiles) > 0 {
		if err := s.assembleBase(ctx, inventory); err != nil {
			return err
		}
	}
	s.startStep("rebuilding the store at log index %d", inventory.GetDurableIndex())
	if s.committed, err = store.Rebuild(s.Store, s.staging.getAssemblyPath("")); err != nil {
		return err
	}
	// The staged links would keep every table of the base after its compaction.
	s.resetStagedBytes()
	if len(s.prefetchedFiles) > 0 {
		return errors.Join(s.staging.resetAssembly(), s.staging.retainDownloads(s.prefetchedFiles))
	}
	return s.staging.removeAll()
}

// assembleDeltas returns the paths of verified deltas, which the ledger then covers.
func (s *session) assembleDeltas(ctx context.Context, deltas []Delta) ([]string, error) {
	if len(deltas) == 0 {
		return nil, nil
	}
	paths := make([]string, len(deltas))
	// The ledger is one stream, so its task starts first.
	err := s.Store.RunTasks(1+len(deltas), func(taskIndex int) error {
		if taskIndex == 0 {
			return s.copyLedger(ctx, deltas[len(deltas)-1].Version)
		}
		delta := deltas[taskIndex-1]
		source, err := s.obtainDelta(ctx, delta)
		if err == nil {
			paths[taskIndex-1], err = s.staging.linkIntoAssembly(source, delta.Name)
		}
		return err
	})
	for index := 0; index < len(deltas) && err == nil; index++ {
		err = s.checkRoot(ctx, deltas[index].Version, deltas[index].Root)
	}
	return paths, err
}

// obtainDelta returns the path of a verified copy: the retained file if that is intact.
func (s *session) obtainDelta(ctx context.Context, delta Delta) (string, error) {
	s.startStep("copying delta %s", delta.Name)
	retainedPath := s.staging.getRetainedPath(delta.Name)
	if err := s.verifyDelta(ctx, retainedPath, delta, 0); !isInvalidFile(err) {
		return retainedPath, err
	}
	return s.downloadFile(ctx, delta.File, func(path string) error { return s.verifyDelta(ctx, path, delta, s.getSourceID()) })
}

func (s *session) verifyDelta(ctx context.Context, path string, expected Delta, sourceID ledger.NodeID) error {
	if err := s.compareDelta(path, expected); err != nil {
		return err
	}
	return s.confirmDelta(ctx, path, sourceID)
}

// compareDelta verifies the checksums of the delta at path, and compares it with its entry in the inventory.
func (s *session) compareDelta(path string, expected Delta) error {
	actual, err := store.VerifyDelta(s.Store.UseLargeReads(), path)
	if err != nil {
		return err
	}
	if actual.PreviousIndex != expected.PreviousIndex || actual.Position.Log.Index != expected.Index || actual.Position.LastID.Version != expected.Version || actual.Root != expected.Root {
		return fmt.Errorf("%w: delta %s leads from log index %d to %d, version %d and root %v, which differs from the inventory",
			store.ErrDamaged, expected.Name, actual.PreviousIndex, actual.Position.Log.Index, actual.Position.LastID.Version, actual.Root)
	}
	return nil
}

// assembleBase prefers the local base at the same flush point. Bases of
// different replicas hold the same state in different files.
func (s *session) assembleBase(ctx context.Context, inventory Inventory) error {
	if err := s.verifyRetainedBase(ctx, inventory.BaseIndex); err == nil {
		return s.staging.linkRetainedBase(snapshot.FormatBaseName(inventory.BaseIndex))
	} else if !isInvalidFile(err) {
		return err
	}
	return s.downloadBase(ctx, inventory)
}

// downloadBase puts the peer's base, verified, into the assembly directory.
func (s *session) downloadBase(ctx context.Context, inventory Inventory) error {
	name := snapshot.FormatBaseName(inventory.BaseIndex)
	err := s.Store.RunTasks(len(inventory.BaseFiles), func(index int) error {
		file := inventory.BaseFiles[index]
		s.startStep("copying file %d of %d of %s", index+1, len(inventory.BaseFiles), name)
		source, err := s.downloadFile(ctx, file, func(path string) error { return store.VerifyTable(s.Store.UseLargeReads(), path, nil) })
		if err == nil {
			_, err = s.staging.linkIntoAssembly(source, file.Name)
		}
		if err != nil {
			return err
		}
		// A file of an earlier attempt was verified without any request to the peer.
		return s.renewLease(ctx)
	})
	if err != nil {
		return err
	}
	err = s.verifyBase(ctx, s.staging.getAssemblyPath(name), inventory.BaseIndex, s.getSourceID(), store.VerifyBaseDigest)
	if !isInvalidFile(err) {
		return err
	}
	s.resetStagedBytes()
	if err := s.staging.removeAll(); err != nil {
		return err
	}
	return newPeerError("received an invalid base: %v", err)
}

func (s *session) verifyRetainedBase(ctx context.Context, index cluster.LogIndex) error {
	return s.verifyBase(ctx, s.staging.getRetainedPath(snapshot.FormatBaseName(index)), index, 0, store.VerifyBase)
}

func (s *session) verifyBase(ctx context.Context, path string, index cluster.LogIndex, sourceID ledger.NodeID, verify func(store.Options, string, pacing.Throttle) (store.HashedState, error)) error {
	s.startStep("verifying the base at log index %d", index)
	defer s.prefetchDeltas(ctx)()
	base, err := verify(s.Store, path, func(bytes int) error {
		return cmp.Or(s.VerificationThrottle.WaitForBytes(bytes), s.renewLease(ctx))
	})
	if mismatch, found := errors.AsType[*store.DigestMismatchError](err); found && mismatch.State.Index == index && s.Confirmer != nil {
		return s.confirmMismatch(ctx, mismatch)
	} else if err != nil {
		return err
	}
	if base.Index != index {
		return fmt.Errorf("%w: base %s is at log index %d, expected %d", store.ErrDamaged, path, base.Index, index)
	}
	return s.confirmBase(ctx, base, sourceID)
}

// isInvalidFile reports whether another copy of a file would cure err.
func isInvalidFile(err error) bool {
	return errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrIncompatible) || errors.Is(err, fs.ErrNotExist)
}
