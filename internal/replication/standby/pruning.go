package standby

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// inspectionInterval separates two looks at the archive for the newly sealed chunks.
const inspectionInterval = 2 * time.Second

// maintainChunks keeps sharedVersion current, so that a promotion lists nothing, and prunes. It outlasts every failure.
func (f *Follower) maintainChunks(ctx context.Context, getLastPrunableVersion func() ledger.Version) error {
	for hasFailed := false; timing.SleepUntilTick(ctx, inspectionInterval); {
		err := errors.Join(f.advanceSharedVersion(ctx), f.pruneChunks(ctx, getLastPrunableVersion()))
		if err != nil && !hasFailed && ctx.Err() == nil {
			f.options.Logger.Warn("cannot confirm the archived chunks, so none is pruned", "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}

// ReclaimSpace prunes a closed data directory until ctx ends. It does not open the store, and so works on a full disk.
func ReclaimSpace(ctx context.Context, options Options) (err error) {
	f := newClosedFollower(options)
	defer func() { err = errors.Join(err, f.writer.Close()) }()
	var state store.PruningState
	// The store belongs to the ledger of its last record.
	for genesis := f.genesis; genesis != nil; genesis = genesis.GetContinuedGenesis() {
		options.Store.Genesis = genesis
		if state, err = store.ReadPruningState(options.Store); !errors.Is(err, store.ErrIncompatible) {
			break
		}
	}
	isHeld, holdErr := f.files.readFile(holdFileName, new(Report))
	if err := errors.Join(err, holdErr, f.openLedger(f.genesis)); err != nil {
		return err
	}
	f.isHeld.Store(isHeld)
	f.sharedVersion.Store(uint64(f.writer.Chunks.GetFirstLocalVersion() - 1))
	f.progress.updateProgress(func(progress *Progress) { progress.Handovers = state.Chain })
	return f.maintainChunks(ctx, func() ledger.Version { return state.LastPrunableVersion })
}

// GetSharedVersion returns the end of the chunks that the archive is known to hold.
func (f *Follower) GetSharedVersion() ledger.Version {
	return ledger.Version(f.sharedVersion.Load())
}

// GetVerifier returns one that knows every member so far.
func (f *Follower) GetVerifier() (*ledger.Verifier, error) {
	return ledger.NewVerifier(f.genesis, f.GetProgress().Handovers...)
}

// advanceSharedVersion follows the rule of a restore: each chunk must be listed with valid attestations and the attested size.
func (f *Follower) advanceSharedVersion(ctx context.Context) error {
	first, lastSealed := ledger.Version(f.sharedVersion.Load())+1, f.writer.Chunks.GetLastSealedVersion()
	if first > lastSealed {
		return nil
	}
	verifier, err := f.GetVerifier()
	if err != nil {
		return err
	}
	last, err := f.options.Archive.FindAttestedEnd(ctx, first, lastSealed)
	if err != nil || last < first {
		return err
	}
	if last, err = f.options.Archive.FindVerifiableEnd(ctx, verifier, first, math.MaxUint64, last); err != nil {
		return err
	}
	// After a damaged attestation, last lies inside its chunk.
	if name, isSealed := f.writer.Chunks.FindSealedChunk(last); isSealed && last >= first {
		if name.LastVersion != last {
			last = name.FirstVersion - 1
		}
		f.sharedVersion.Store(uint64(last))
	}
	return nil
}

// getRetainedChunkCount rounds the retention up to whole chunks, as a member does.
func (f *Follower) getRetainedChunkCount() int {
	if f.options.RetentionBytes == 0 || f.options.IsDiskLow != nil && f.options.IsDiskLow() {
		return 0
	}
	return int((f.options.RetentionBytes-1)/f.genesis.ChunkSizeBytes + 1)
}

// pruneChunks deletes the oldest chunks beyond the retention, each after it has authenticated the archived bytes.
func (f *Follower) pruneChunks(ctx context.Context, lastPrunable ledger.Version) error {
	chunks := f.writer.Chunks
	names := chunks.ListSealedChunks()
	lastPrunable = min(lastPrunable, f.GetSharedVersion())
	retainedCount := min(f.getRetainedChunkCount(), len(names))
	archived := archiveaudit.NewSource(ctx, f.options.Archive, "")
	for _, name := range names[:len(names)-retainedCount] {
		// The report of a held node has promised its successor the later chunks.
		if name.LastVersion >= lastPrunable || f.isHeld.Load() {
			break
		}
		content, err := archived.OpenChunk(name)
		if err == nil {
			err = chunks.AuthenticateCopy(name, bufio.NewReaderSize(content, int(min(content.Size(), replayPageBytes))))
		}
		if err == nil {
			err = chunks.Prune(name.LastVersion + 1)
		}
		if err != nil {
			return fmt.Errorf("prune chunk %s: %w", name, err)
		}
	}
	return nil
}
