package store

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/ledger"
)

type testEntry struct {
	position cluster.LogPosition
	header   transaction.BatchHeader
	records  []ledger.Record
}

// newTestEntry returns a valid first entry for a snapshot interval of 3.
func newTestEntry() *testEntry {
	digest := ledger.HashEntry([]byte("key"), 2, nil)
	return &testEntry{
		position: cluster.LogPosition{Term: 2, Index: 2},
		header:   transaction.BatchHeader{Term: 2, FirstVersion: 2, RecordCount: 2, Time: 2000},
		records: []ledger.Record{
			{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: 2}, Time: 2000, Writes: []ledger.Write{{Key: []byte("key")}}},
			{Kind: ledger.KindSnapshot, ID: ledger.TransactionID{Term: 2, Version: 3}, Time: 2000, Payload: digest[:]},
		},
	}
}

func (e *testEntry) applyTo(store *Store) (*Flush, error) {
	batch := transaction.Batch{BatchHeader: e.header}
	for _, record := range e.records {
		batch.Frames = record.AppendFrame(batch.Frames)
	}
	return store.ApplyEntry(e.position, &batch)
}

func TestDivergedEntryChangesNothing(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.Genesis.SnapshotInterval = 3
	store := openTestStore(t, options)
	for message, modify := range map[string]func(*testEntry){
		"does not follow the applied entry":  func(e *testEntry) { e.position.Index++ },
		"batch term is 3, expected 2":        func(e *testEntry) { e.header.Term++ },
		"first version is 3, expected 2":     func(e *testEntry) { e.header.FirstVersion++ },
		"holds 2 records, its header says 3": func(e *testEntry) { e.header.RecordCount++ },
		"batch time is 1999":                 func(e *testEntry) { e.header.Time-- },
		"ID is 3.3, expected 2.3":            func(e *testEntry) { e.records[1].ID.Term++ },
		"ID is 2.4, expected 2.3":            func(e *testEntry) { e.records[1].ID.Version++ },
		"time is 999, expected at least":     func(e *testEntry) { e.records[0].Time = 999 },
		"genesis record is not valid":        func(e *testEntry) { e.records[1].Kind = ledger.KindGenesis },
		"snapshot digest is":                 func(e *testEntry) { e.records[1].Payload[0]++ },
		"does not end its batch":             func(e *testEntry) { e.records = append(e.records, e.records[0]) },
	} {
		entry := newTestEntry()
		modify(entry)
		_, err := entry.applyTo(store)
		require.ErrorIs(t, err, ErrDiverged)
		require.ErrorContains(t, err, message)
		generateHistory(0, 0).requireState(t, store)
		stored, err := store.GetEntry([]byte("key"))
		require.NoError(t, err)
		require.Zero(t, stored)
	}
	flush, err := newTestEntry().applyTo(store)
	require.NoError(t, err)
	require.NotNil(t, flush)
}

func TestCommittedRecordThatContradictsTheSnapshotIntervalIsApplied(t *testing.T) {
	for name, interval := range map[string]ledger.Version{"transaction at a snapshot version": 2, "snapshot at another version": 900} {
		options := newTestOptions(vfs.NewMem())
		var log strings.Builder
		options.Genesis.SnapshotInterval, options.Logger = interval, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
		store := openTestStore(t, options)
		flush, err := newTestEntry().applyTo(store)
		require.NoError(t, err, name)
		require.Contains(t, log.String(), "contradicts the snapshot interval", name)
		require.NoError(t, writeTestFlush(store, flush), name)
		stored, err := store.GetEntry([]byte("key"))
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 2}, stored.ID, name)
	}
}

func TestVerifyDigestFindsAWrongReplacedHash(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushBytes = 1
	store, entry := openTestStore(t, options), newTestEntry()
	entry.header.RecordCount, entry.records = 1, entry.records[:1]
	entry.records[0].Writes[0].Replaces, entry.records[0].Writes[0].ReplacedHash = true, ledger.Hash{1}
	flush, err := entry.applyTo(store)
	require.NoError(t, err)
	require.NoError(t, writeTestFlush(store, flush))

	errStopped := errors.New("stopped")
	require.ErrorIs(t, store.VerifyDigest(func(int) error { return errStopped }), errStopped)
	require.NoError(t, store.GetDamage())
	require.ErrorIs(t, store.VerifyDigest(nil), ErrDamaged)
	_, err = store.GetEntry([]byte("key"))
	require.ErrorIs(t, err, ErrDamaged)
}

// corruptFile replaces a file, so that other links to it keep their content.
func corruptFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content[len(content)/16] ^= 0xff
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func TestDamagedFilesAreReportedAndRebuilt(t *testing.T) {
	states := generateHistory(11, 40)
	for _, file := range []struct{ directory, part string }{
		{"/data/store", ".sst"}, {"/data/store", "MANIFEST"},
		{snapshotsPath, ".delta"}, {snapshotsPath, ".manifest"},
	} {
		for _, isRemoved := range []bool{false, true} {
			options := newTestOptions(vfs.NewMem())
			store := openTestStore(t, options)
			states.applyThrough(t, store, states.getLastIndex())
			require.NoError(t, store.Close())
			contents := readFiles(t, options.FS, file.directory, "")
			names := slices.Sorted(maps.Keys(contents))
			slices.Reverse(names)
			name := names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, file.part) })]
			if path := options.FS.PathJoin(file.directory, name); isRemoved {
				require.NoError(t, options.FS.Remove(path))
			} else {
				require.NoError(t, corruptFile(options.FS, path, []byte(contents[name])))
			}

			damaged, err := Open(options)
			if err == nil {
				err = errors.Join(damaged.VerifyDigest(nil), damaged.VerifySnapshotFiles(nil), damaged.Close())
			}
			require.ErrorIs(t, err, ErrDamaged, "file %s, removed=%t", name, isRemoved)
			if file.directory != snapshotsPath {
				rebuilt, err := Rebuild(options, snapshotsPath)
				require.NoError(t, err)
				require.Equal(t, store.GetDurableIndex(), rebuilt.GetDurableIndex())
				states.requireState(t, rebuilt)
				require.NoError(t, rebuilt.Close())
			}
		}
	}
}

func TestFullDiskAtEveryWriteOfAFlush(t *testing.T) {
	states := generateHistory(12, 20)
	for allowedWrites := int64(0); ; allowedWrites++ {
		var remainingWrites atomic.Int64
		remainingWrites.Store(1 << 30)
		memory := vfs.NewMem()
		store, err := Open(newTestOptions(newFullDisk(memory, &remainingWrites)))
		require.NoError(t, err)
		var flush *Flush
		for index := 2; flush == nil; index++ {
			flush, err = store.ApplyEntry(states[index].position.Log, states[index].batch)
			require.NoError(t, err)
		}
		remainingWrites.Store(allowedWrites)
		err = writeTestFlush(store, flush)
		states.requireState(t, store)
		_ = store.Close() // It may repeat the error.
		if err == nil {
			require.Positive(t, allowedWrites)
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NotErrorIs(t, err, ErrDamaged)
		reopened := openTestStore(t, newTestOptions(memory))
		states.applyThrough(t, reopened, states.getLastIndex())
		states.requireState(t, reopened)
	}
}

func TestOpenRefusesALockedOrForeignStore(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	generateHistory(13, 20).applyThrough(t, store, 20)
	_, err := Open(options)
	require.ErrorContains(t, err, "lock store in /data")
	require.NoError(t, store.Close())
	_, err = store.GetEntry([]byte("key"))
	require.ErrorIs(t, err, ErrClosed)

	options.Genesis.LedgerID = strings.Repeat("cd", 16)
	_, err = Open(options)
	require.ErrorIs(t, err, ErrIncompatible)
	require.NotErrorIs(t, err, ErrDamaged)
	_, err = decodeMetadata([]byte{99}, "")
	require.ErrorContains(t, err, "format version is 99, expected 1 to")
}

func FuzzDecodeRows(f *testing.F) {
	const ledgerID = "ledger"
	seed := newGenesisMetadata(newTestOptions(nil).Genesis)
	f.Add(seed.encodeRow(ledgerID))
	f.Add(versionRange{first: 2, last: 300}.encodeRow())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeMetadata(value, ledgerID); err == nil {
			actual, err := decodeMetadata(decoded.encodeRow(ledgerID), ledgerID)
			require.NoError(t, err)
			require.Equal(t, decoded, actual)
		}
		if decoded, err := liverows.DecodeEntry(value); err == nil {
			actual, err := liverows.DecodeEntry(liverows.AppendEntry(nil, decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, actual)
		}
		if decoded, err := decodeVersionRange(value); err == nil {
			actual, err := decodeVersionRange(decoded.encodeRow())
			require.NoError(t, err)
			require.Equal(t, decoded, actual)
		}
	})
}

func TestFullDiskAtEveryWriteOfOpen(t *testing.T) {
	states := generateHistory(14, 20)
	memory := vfs.NewMem()
	store := openTestStore(t, newTestOptions(memory))
	states.applyThrough(t, store, states.getLastIndex())
	require.NoError(t, store.Close())
	for allowedWrites := int64(0); ; allowedWrites++ {
		var remainingWrites atomic.Int64
		remainingWrites.Store(allowedWrites)
		store, err := Open(newTestOptions(newFullDisk(memory, &remainingWrites, "/data/store")))
		if err == nil {
			require.Positive(t, allowedWrites)
			states.requireState(t, store)
			remainingWrites.Store(1 << 30)
			require.NoError(t, store.Close())
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NotErrorIs(t, err, ErrDamaged)
	}
}

// newFullDisk fails every operation that needs space once remainingWrites is used up.
func newFullDisk(fs vfs.FS, remainingWrites *atomic.Int64, exemptPaths ...string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData}, operation.Kind)
		if needsSpace && !slices.Contains(exemptPaths, operation.Path) && remainingWrites.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
}
