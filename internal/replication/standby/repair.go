package standby

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// maxHeaderReplayCount bounds the chunks whose records are read to recompute a damaged header.
const maxHeaderReplayCount = 4

// refetchTimeout bounds the copy of one open chunk during the completion of a promotion, which nothing cancels.
const refetchTimeout = 30 * time.Second

// newClosedFollower returns one without open files.
func newClosedFollower(options Options) *Follower {
	f := &Follower{options: options, genesis: options.Store.Genesis, files: Directory(options.Store.DataDirectory)}
	f.loadMemberEndpoints()
	f.lastSource.Store(options.Cluster.CloneSource())
	return f
}

// openLedger opens the chunks without the store.
func (f *Follower) openLedger(genesis *ledger.Genesis) (err error) {
	if f.writer.Chunks, err = chunkstore.Open(f.options.Store.FS, f.files.getPath(datadir.LedgerDirectoryName), genesis); err != nil {
		return fmt.Errorf("open the ledger: %w", err)
	}
	if f.writer.Chunks.GetRecoveredDamage() != nil {
		// A full disk must not prevent the pruning.
		if err := f.recordTruncation(0); err != nil {
			f.options.Logger.Warn("a promotion will not know that damage has truncated the ledger", "error", err)
		}
	}
	return nil
}

// askEachMember calls request with one endpoint after another, until that succeeds. No round needs to be running.
func (f *Follower) askEachMember(ctx context.Context, request func(source *transfer.Cluster) error) (err error) {
	source := f.lastSource.Load().CloneSource()
	for range source.Endpoints {
		if err = request(source); err == nil || ctx.Err() != nil {
			break
		}
		source.RotateEndpoints()
	}
	return err
}

// OpenChunk implements catchup.ChunkSource. It computes the file from the cluster's records, or else reads the archive's.
func (f *Follower) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	content, err := f.computeChunk(ctx, first)
	if err == nil {
		return io.NopCloser(bytes.NewReader(content)), nil
	} else if f.options.Archive == nil {
		return nil, err
	}
	_, archived, archiveErr := f.options.Archive.NewReader(ctx, f.GetVerifier).OpenChunk(first)
	if archiveErr != nil {
		return nil, fmt.Errorf("%w; the archive: %w", err, archiveErr)
	}
	return io.NopCloser(archived), nil
}

func (f *Follower) computeChunk(ctx context.Context, first ledger.Version) ([]byte, error) {
	name, isSealed := f.writer.Chunks.FindSealedChunk(first)
	if !isSealed {
		return nil, fmt.Errorf("a sealed chunk with version %d is %w", first, chunkstore.ErrNotFound)
	}
	header, err := f.findChunkHeader(first, maxHeaderReplayCount)
	if err != nil {
		return nil, err
	}
	builder, content := ledger.NewChunkBuilder(f.genesis, &header), f.writer.Chunks.EncodeChunkHeader(&header)
	err = f.askEachMember(ctx, func(source *transfer.Cluster) error {
		// The name of a run of missing files spans several chunks.
		for frames, err := range source.IterateRecordPages(ctx, builder.GetNextHeader().GetFirstVersion(), 0, name.LastVersion) {
			for index := 0; index < len(frames) && err == nil; index++ {
				if !builder.HasCapacity(len(frames[index])) {
					return nil
				} else if err = builder.AddFrame(frames[index]); err == nil {
					content = append(content, frames[index]...)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return builder.AppendFooter(content), err
}

// findChunkHeader recomputes a damaged or missing header from the records of at most replayCount earlier chunks.
func (f *Follower) findChunkHeader(first ledger.Version, replayCount int) (ledger.ChunkHeader, error) {
	chunks := f.writer.Chunks
	if first == f.genesis.GetFirstAvailableVersion() {
		return f.genesis.GetFirstChunkHeader(), nil
	}
	header, err := chunks.ReadUnauthenticatedHeader(first)
	previous, hasPrevious := chunks.FindSealedChunk(first - 1)
	if err == nil || !hasPrevious || replayCount == 0 {
		return header, err
	}
	if header, err = f.findChunkHeader(previous.FirstVersion, replayCount-1); err != nil {
		return header, err
	}
	// The local reads of that chunk would need the missing header for their authentication.
	file, err := chunks.OpenChunkFile(previous.FirstVersion)
	if err != nil {
		return header, err
	}
	defer file.Close()
	reader, err := ledger.NewChunkReader(f.genesis, previous.FirstVersion, file)
	builder := ledger.NewChunkBuilder(f.genesis, &header)
	for err == nil && builder.GetNextHeader().GetFirstVersion() < first {
		var frame []byte
		if frame, err = reader.ReadFrame(); err == nil {
			err = builder.AddFrame(frame)
		}
	}
	return *builder.GetNextHeader(), err
}

// refetchRecords extends the ledger through version last, after damage has truncated its open chunk. The caller checks the root there.
func (f *Follower) refetchRecords(ctx context.Context, last ledger.Version) error {
	chunks := f.writer.Chunks
	if chunks.GetLastID().Version >= last {
		return nil
	}
	err := f.askEachMember(ctx, func(source *transfer.Cluster) error {
		for frames, err := range source.IterateRecordPages(ctx, chunks.GetLastID().Version+1, last, last) {
			for index := 0; index < len(frames) && err == nil; index++ {
				err = chunks.AppendFrames(frames[index])
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the ledger lacks the records through version %d that the store has; copy them from the cluster: %w", last, err)
	}
	return chunks.Sync()
}

// refetchKeptRecords extends the ledger of a closed data directory through the parent of genesis. A superseded cluster still serves its records.
func refetchKeptRecords(ctx context.Context, options Options, genesis *ledger.Genesis) (err error) {
	ctx, cancel := context.WithTimeout(ctx, refetchTimeout)
	defer cancel()
	f := newClosedFollower(options)
	defer func() { err = errors.Join(err, f.writer.Close()) }()
	if err := f.openLedger(genesis); err != nil {
		return err
	}
	if err := f.refetchRecords(ctx, genesis.Parent.TransactionID.Version); err != nil {
		return err
	}
	return f.checkKeptRecords(genesis.Parent)
}

// RepairChunk replaces a sealed chunk whose damage has failed Open.
func RepairChunk(ctx context.Context, options Options, damage *chunkstore.DamageError) (err error) {
	f := newClosedFollower(options)
	defer func() { err = errors.Join(err, f.writer.Close()) }()
	if err := f.openClosedLedger(); err != nil {
		return err
	}
	return catchup.RepairChunk(ctx, f.writer.Chunks, damage, catchup.ChunkSources{Archive: f}, func(int) error { return ctx.Err() })
}

// openClosedLedger opens the chunks, and reads the members' keys from the closed store if that is intact.
func (f *Follower) openClosedLedger() error {
	if state, err := store.ReadPruningState(f.options.Store); err == nil {
		f.progress.updateProgress(func(progress *Progress) { progress.Handovers = state.Chain })
	}
	return f.openLedger(f.genesis)
}

// RebuildStore replaces the store of a closed data directory with an earlier state, from which Open continues. By invariant 2 the node then equals its siblings again.
// It uses the node's snapshot files if mayUseSnapshots is set, or else its whole ledger, or else the base in the archive.
func RebuildStore(ctx context.Context, options Options, mayUseSnapshots bool) error {
	return rebuildStore(ctx, options, options.Store.Genesis, mayUseSnapshots)
}

// rebuildStore is RebuildStore for chunks that may have records of genesis, which is the followed ledger's or its successor's.
func rebuildStore(ctx context.Context, options Options, genesis *ledger.Genesis, mayUseSnapshots bool) error {
	f := newClosedFollower(options)
	var base baseFile
	if exists, err := f.files.readFile(baseFileName, &base); !exists {
		return err // Open copies the base.
	}
	if err := f.openLedger(genesis); err != nil {
		return err
	}
	bounds := store.ReplayBounds{LogEndIndex: math.MaxUint64, PrunedVersion: max(f.writer.Chunks.GetFirstLocalVersion()-1, base.Version)}
	lastVersion := f.writer.Chunks.GetLastID().Version
	if err := f.writer.Close(); err != nil {
		return err
	}
	if genesis != f.genesis {
		if err := f.removeSuccessorDeltas(); err != nil {
			return err
		}
	}
	if mayUseSnapshots {
		storeOptions := options.Store
		storeOptions.SystemObserver, storeOptions.OmitsRequestTable, storeOptions.CheckCancellation = nil, true, ctx.Err
		// An interrupted promotion may have left a base of the successor.
		for _, storeOptions.Genesis = range slices.Compact([]*ledger.Genesis{f.genesis, genesis}) {
			rebuilt, err := store.RebuildLocally(storeOptions, bounds, func(int) error { return ctx.Err() })
			if err == nil {
				return rebuilt.Close()
			} else if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrIncompatible) {
				return err
			}
		}
	}
	if bounds.PrunedVersion == 0 {
		return f.files.removeEntries(datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName)
	}
	if genesis != f.genesis {
		return fmt.Errorf("its own files cannot rebuild the damaged store, since the ledger starts after version %d", bounds.PrunedVersion)
	}
	// The ledger may be the last copy of its newest records, so it is deleted only while the cluster has them.
	if err := f.askEachMember(ctx, func(source *transfer.Cluster) error {
		claim, err := readPosition(ctx, source)
		if err == nil && (claim.IsFenced || claim.LastID.Version < lastVersion) {
			err = fmt.Errorf("%w: it is fenced, or lacks version %d", cluster.ErrUnavailable, lastVersion)
		}
		return err
	}); err != nil {
		return fmt.Errorf("its own files cannot rebuild the damaged store, and it copies its base again only while the cluster serves: %w", err)
	}
	return f.files.removeEntries(holdFileName, refusalsFileName, baseFileName)
}

// removeSuccessorDeltas removes those that an interrupted promotion has written without a base, since a rebuild reads the files of one ledger.
// The repeated promotion writes them again.
func (f *Follower) removeSuccessorDeltas() error {
	var prepared Report
	if _, err := f.files.readFile(holdFileName, &prepared); err != nil || prepared.LogIndex == 0 {
		return err
	}
	directory := snapshot.NewDirectory(f.options.Store.FS, f.files.getPath(datadir.SnapshotsDirectoryName))
	contents, err := directory.ListContents()
	if err != nil || slices.ContainsFunc(contents.Bases, func(index cluster.LogIndex) bool { return index > prepared.LogIndex }) {
		return err
	}
	for _, index := range contents.Deltas {
		if index > prepared.LogIndex {
			err = errors.Join(err, f.options.Store.FS.Remove(directory.GetPath(snapshot.FormatDeltaName(index))))
		}
	}
	return err
}
