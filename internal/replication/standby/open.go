package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const replayPageBytes = 4 << 20

// Open recovers the data directory, or fills an empty one from the base snapshot.
func Open(ctx context.Context, options Options) (*Follower, error) {
	f := newClosedFollower(options)
	var base baseFile
	if exists, err := f.files.readFile(baseFileName, &base); err != nil {
		return nil, err
	} else if !exists {
		if base.Version, err = f.copyBase(ctx); err == nil {
			err = f.files.writeFile(baseFileName, base)
		}
		if err != nil {
			return nil, fmt.Errorf("copy the base snapshot: %w", err)
		}
	}
	isHeld, err := f.files.readFile(holdFileName, new(Report))
	if err == nil {
		_, err = f.files.readFile(unsignedFileName, &f.unsigned)
	}
	if f.baseVersion = base.Version; err == nil {
		f.isHeld.Store(isHeld)
		err = f.openLedger(f.genesis)
	}
	if err == nil {
		err = f.openStore(ctx, f.genesis, math.MaxUint64)
	}
	if err == nil {
		err = f.startFollowing()
	}
	if err != nil {
		return nil, errors.Join(err, f.writer.Close())
	}
	return f, nil
}

// openStore follows openLedger with genesis, and applies the local records through version last to the store.
func (f *Follower) openStore(ctx context.Context, genesis *ledger.Genesis, last ledger.Version) (err error) {
	// The store belongs to the ledger of its last record, and an empty one to the oldest.
	var ledgers []*ledger.Genesis
	for ancestor := genesis; ancestor != nil; ancestor = ancestor.GetContinuedGenesis() {
		ledgers = append(ledgers, ancestor)
	}
	options := f.options.Store
	for index, candidate := range slices.Backward(ledgers) {
		if options.Genesis, options.NextGenesis = candidate, nil; index > 0 {
			options.NextGenesis = ledgers[index-1]
		}
		if f.writer.Store, err = store.Open(options); !errors.Is(err, store.ErrIncompatible) {
			break
		}
	}
	if err != nil {
		return err
	}
	chunks, lastID := f.writer.Chunks, f.writer.Store.GetPosition().LastID
	if version, expected, isFlushed := f.writer.Store.GetDurableRoot(); isFlushed {
		if err := f.refetchRecords(ctx, version); err != nil {
			return err
		}
		if root, err := chunks.GetRootHash(version); err != nil || root != expected {
			return errors.Join(fmt.Errorf("%w: the ledger lacks the records through version %d that the store has", store.ErrDamaged, version), err)
		}
	}
	chunks.ConfirmThrough(lastID)
	for next, last := lastID.Version+1, min(last, chunks.GetLastID().Version); next <= last && err == nil; {
		var frames, frame []byte
		for frames, err = chunks.ReadFrames(next, replayPageBytes); err == nil && len(frames) > 0 && next <= last; next++ {
			if frame, frames, err = ledger.CutFrame(frames); err == nil {
				err = f.applyFrame(frame)
			}
		}
		err = errors.Join(err, ctx.Err())
	}
	return err
}

func (f *Follower) startFollowing() error {
	chunks := f.writer.Chunks
	f.sharedVersion.Store(uint64(chunks.GetFirstLocalVersion() - 1))
	if err := f.resetAuthenticator(chunks.GetNextHeader().Tree); err != nil {
		return err
	}
	return f.publishProgress()
}

// copyBase creates the store and the first chunk, and returns the version of the snapshot that it used.
func (f *Follower) copyBase(ctx context.Context) (ledger.Version, error) {
	if keptPath, err := f.files.claimDirectory(); err != nil {
		return 0, err
	} else if keptPath != "" {
		f.options.Logger.Warn("the data directory had files that this standby node did not write; they may hold writes that no other ledger has", "moved_to", keptPath)
	}
	// Without the base file, these are the remains of an interrupted copy.
	if err := f.files.removeEntries(stateEntryNames...); err != nil || f.options.BaseVersion == 0 {
		return 0, err
	}
	source := f.options.Archive
	if source == nil {
		return 0, errors.New("the standby starts from an archived snapshot, and config.toml has no [archive] section")
	}
	verifier, err := source.LoadVerifier(ctx, f.genesis)
	if err != nil {
		return 0, err
	}
	stored, err := f.selectBase(ctx, source, verifier)
	if err != nil {
		return 0, err
	}
	statement, err := stored.OpenStatement(verifier)
	if err == nil {
		err = f.copyBaseChunk(ctx, source, statement)
	}
	if err != nil {
		return 0, fmt.Errorf("snapshot of version %d: %w", stored.GetVersion(), err)
	}
	options := f.options.Store
	options.SystemObserver, options.OmitsRequestTable = nil, true
	restored, err := transfer.RestoreSnapshot(ctx, source, stored, statement, options)
	if err != nil {
		return 0, fmt.Errorf("snapshot of version %d: %w", stored.GetVersion(), err)
	}
	return stored.GetVersion(), restored.Close()
}

// selectBase takes the newest usable snapshot if the configured one has expired, or its signers have been replaced.
// The node then has another request table than its siblings, and copies theirs after a promotion.
func (f *Follower) selectBase(ctx context.Context, source *archive.Archive, verifier *ledger.Verifier) (stored archive.Snapshot, _ error) {
	versions, err := source.ListSnapshots(ctx)
	if err != nil {
		return stored, err
	}
	if index := slices.Index(versions, f.options.BaseVersion); index >= 0 {
		versions = append(slices.Delete(versions, index, index+1), f.options.BaseVersion)
	}
	failures := fmt.Errorf("the archive has no usable snapshot of ledger %s, expected that of version %d", f.genesis.LedgerID, f.options.BaseVersion)
	for _, version := range slices.Backward(versions) {
		if stored, err = source.ReadSnapshot(ctx, version); err == nil {
			stored, err = source.SelectStatement(ctx, stored, verifier)
		}
		if err != nil {
			return stored, err
		}
		if _, err := stored.OpenStatement(verifier); err != nil {
			failures = errors.Join(failures, fmt.Errorf("snapshot of version %d: %w", version, err))
			continue
		}
		if version != f.options.BaseVersion {
			f.options.Logger.Warn("the base snapshot has expired, or lacks the signatures of the present voters; using the newest", "expected_version", f.options.BaseVersion, "version", version)
		}
		return stored, nil
	}
	return stored, failures
}

// copyBaseChunk starts the ledger with the chunk of the snapshot record, through that record. The earlier chunks count as pruned.
func (f *Follower) copyBaseChunk(ctx context.Context, source *archive.Archive, statement ledger.StateStatement) (err error) {
	archived, version := archiveaudit.NewSource(ctx, source, ""), statement.ID.Version
	archived.Genesis = f.genesis
	names, _, err := archived.ListChunkRange(audit.Range{From: version, To: version})
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name ledger.ChunkName) bool { return name.FirstVersion > version })
	if len(names) == 0 {
		return fmt.Errorf("the archive has no chunk with version %d", version)
	}
	content, err := archived.OpenChunk(names[len(names)-1])
	if err != nil {
		return err
	}
	header, err := transfer.ReadObjectHeader(content)
	directory := f.files.getPath(datadir.LedgerDirectoryName)
	if err == nil && header.GetFirstVersion() > f.genesis.GetFirstAvailableVersion() {
		err = durable.ReplaceFile(vfs.Default, directory+ledger.PrunedMarkerSuffix, header.AppendEncoding(nil, f.genesis))
	}
	if err != nil {
		return err
	}
	chunks, err := chunkstore.Open(f.options.Store.FS, directory, f.genesis)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, chunks.Close()) }()
	if err := transfer.VisitObjectFrames(content, header.GetFirstVersion(), version, chunks.AppendFrames); err != nil {
		return err
	}
	if root, err := chunks.GetRootHash(version); err != nil || root != statement.Root {
		return errors.Join(fmt.Errorf("%w: the records through version %d have root %s, and the voters signed %s", transfer.ErrNotAuthentic, version, root, statement.Root), err)
	}
	return chunks.Sync()
}

// stateEntryNames are the entries of a data directory that hold a standby's state.
var stateEntryNames = []string{
	datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName, datadir.DeletionsDirectoryName, "download",
	datadir.LedgerDirectoryName, datadir.LedgerDirectoryName + ledger.PrunedMarkerSuffix,
}

// claimDirectory moves any state that precedes the standby's first copy into a new directory, whose path it returns.
func (d Directory) claimDirectory() (keptPath string, _ error) {
	if _, err := os.Lstat(d.getPath(copyFileName)); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// A promotion replaces the last three.
	for _, name := range slices.Concat(stateEntryNames, []string{datadir.WALDirectoryName, SupersededLedgerName, SupersededLedgerName + ledger.PrunedMarkerSuffix}) {
		entries, err := os.ReadDir(d.getPath(name))
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
			continue
		}
		if keptPath == "" {
			if keptPath, err = os.MkdirTemp(string(d), keptDirectoryPrefix); err != nil {
				return "", err
			}
		}
		if err := os.Rename(d.getPath(name), filepath.Join(keptPath, name)); err != nil {
			return "", err
		}
	}
	if err := errors.Join(durable.SyncDirectory(vfs.Default, cmp.Or(keptPath, string(d))), durable.SyncDirectory(vfs.Default, string(d))); err != nil {
		return "", err
	}
	return keptPath, durable.ReplaceFile(vfs.Default, d.getPath(copyFileName), nil)
}

func (d Directory) getPath(name string) string {
	return filepath.Join(string(d), name)
}

func (d Directory) removeEntries(names ...string) error {
	for _, name := range names {
		if err := os.RemoveAll(d.getPath(name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, string(d))
}
