package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/oldmanifest"
	"hubbard.example/ledgerkv/ledger"
)

// removeAllHashes leaves a closed store, and its bases, as a release before 0.2.0 writes them.
func removeAllHashes(t *testing.T, fs vfs.FS) {
	contents, err := snapshot.NewDirectory(fs, snapshotsPath).ListContents()
	require.NoError(t, err)
	paths := []string{"/data/store/MANIFEST"}
	for _, index := range contents.Bases {
		paths = append(paths, snapshotsPath+"/"+snapshot.FormatBaseName(index)+"/MANIFEST")
	}
	for _, path := range paths {
		require.NoError(t, durable.ReplaceFile(fs, path, oldmanifest.RemoveTablesHash(readFile(t, fs, path))))
	}
	for _, name := range snapshot.FileHashesNames {
		require.NoError(t, fs.Remove(snapshotsPath+"/"+name))
	}
	require.NoError(t, durable.SyncDirectory(fs, snapshotsPath))
}

// unhashedStore is a closed store without hashes.
type unhashedStore struct {
	fs         *vfs.MemFS
	tablePaths []string
	lastIndex  cluster.LogIndex
	// versions has the version of the last write of each key, which determines its value.
	versions map[string]ledger.Version
}

func newUnhashedOptions(fs vfs.FS) Options {
	options := newTestOptions(fs)
	options.FlushBytes = 1
	return options
}

func formatValue(version ledger.Version) []byte { return fmt.Appendf(nil, "%0200d", version) }

// writeUnhashedStore flushes after each record. The record of wrongIndex names no previous writes, as after a wrong read on the leader.
func writeUnhashedStore(t *testing.T, seed uint64, wrongIndex cluster.LogIndex) unhashedStore {
	return writeUnhashedWrites(t, seed, wrongIndex, false)
}

// writeUnhashedWrites with isDeleting also deletes other keys, and overwrites all values at the end, so a swap can change only the IDs of deletes.
func writeUnhashedWrites(t *testing.T, seed uint64, wrongIndex cluster.LogIndex, isDeleting bool) unhashedStore {
	random := rand.New(rand.NewPCG(seed, 0))
	s := unhashedStore{fs: vfs.NewCrashableMem(), lastIndex: cluster.LogIndex(12 + random.IntN(30)), versions: map[string]ledger.Version{}}
	options := newUnhashedOptions(s.fs)
	store := openTestStore(t, options)
	for index := cluster.GenesisPosition.Index + 1; index <= s.lastIndex; index++ {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(index)}, Time: 2000}
		if digest := store.GetPosition().Digest; options.Genesis.IsSnapshotVersion(record.ID.Version) {
			record.Kind, record.Payload = ledger.KindSnapshot, digest[:]
		}
		var deletes []ledger.Write
		for keyIndex, key := range listAllKeys() {
			// The first and the last key give all deltas similar key ranges.
			isSelected := record.Kind != ledger.KindSnapshot && (keyIndex%(testKeyCount-1) == 0 || random.IntN(3) == 0)
			if isSelected && isDeleting {
				deletes = append(deletes, ledger.Write{Key: append([]byte("~"), key...), Delete: true})
			}
			if !isSelected && (!isDeleting || index < s.lastIndex || record.Kind == ledger.KindSnapshot) {
				continue
			}
			write := ledger.Write{Key: key, Value: formatValue(record.ID.Version)}
			if previous := s.versions[string(key)]; previous > 0 && index != wrongIndex {
				write.PreviousVersion, write.Replaces, write.ReplacedHash = previous, true, ledger.HashEntry(key, previous, formatValue(previous))
			}
			record.Writes, s.versions[string(key)] = append(record.Writes, write), record.ID.Version
		}
		record.Writes = append(record.Writes, deletes...)
		entry := testEntry{
			position: cluster.LogPosition{Term: 2, Index: index},
			header:   transaction.BatchHeader{Term: 2, FirstVersion: record.ID.Version, RecordCount: 1, Time: 2000},
			records:  []ledger.Record{record},
		}
		flush, err := entry.applyTo(store)
		require.NoError(t, err)
		require.NoError(t, writeTestFlush(store, flush))
	}
	s.tablePaths = store.listTablePaths()
	require.NoError(t, store.Close())
	removeAllHashes(t, s.fs)
	return s
}

func (s unhashedStore) cloneWithSwap(t *testing.T, firstPath, secondPath string) *vfs.MemFS {
	fs := s.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, errors.Join(fs.Rename(firstPath, "/temporary"), fs.Rename(secondPath, firstPath), fs.Rename("/temporary", secondPath)))
	return fs
}

func (s unhashedStore) requireValues(t *testing.T, store *Store) {
	for key, version := range s.versions {
		entry, err := store.GetEntry([]byte(key))
		require.NoError(t, err)
		require.Equal(t, string(formatValue(version)), string(entry.Value), "the value of key %q", key)
	}
}

// With seeds 62 and 257, one swap passes the checks of key ranges, sizes and order.
func TestNoSwapOfUnhashedTablesServesAnOldValue(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 62, 257} {
		s := writeUnhashedStore(t, seed, 0)
		for index, firstPath := range s.tablePaths {
			for _, secondPath := range s.tablePaths[:index] {
				options := newUnhashedOptions(s.cloneWithSwap(t, firstPath, secondPath))
				store, err := Open(options)
				if err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					require.NotErrorAs(t, err, new(*DigestMismatchError), "the voters would confirm the intact snapshot files")
					_, err = Open(options)
					require.ErrorIs(t, err, ErrDamaged, "the second Open")
					store, err = RebuildLocally(options, ReplayBounds{LogStartIndex: s.lastIndex, LogEndIndex: s.lastIndex}, nil)
					require.NoError(t, err)
				}
				s.requireValues(t, store)
				require.NoError(t, store.Close())
			}
		}
	}
}

// countVerifiedBytes opens and closes the store, and returns the bytes of rows that Open has verified.
func (s unhashedStore) countVerifiedBytes(t *testing.T, fs vfs.FS) (byteCount int) {
	options := newUnhashedOptions(fs)
	options.OpenThrottle = func(bytes int) error {
		byteCount += bytes
		return nil
	}
	store := openTestStore(t, options)
	s.requireValues(t, store)
	require.NoError(t, store.Close())
	return byteCount
}

func TestUnhashedStoreIsVerifiedUntilOnePassCompletes(t *testing.T) {
	s := writeUnhashedStore(t, 62, 0)
	expectedBytes := s.countVerifiedBytes(t, s.fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Positive(t, expectedBytes)

	var crashed *vfs.MemFS
	options := newUnhashedOptions(s.fs)
	options.OpenThrottle = func(int) error {
		crashed = s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		return context.Canceled
	}
	_, err := Open(options)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, ErrDamaged)
	for _, fs := range []*vfs.MemFS{s.fs, crashed} {
		require.Equal(t, expectedBytes, s.countVerifiedBytes(t, fs), "the Open after an interruption")
		require.Zero(t, s.countVerifiedBytes(t, fs.CrashClone(vfs.CrashCloneCfg{})), "the Open after a complete pass")
	}
}

func TestUnhashedStoreWithAWrongRecordOpensOnlyForAComparison(t *testing.T) {
	s := writeUnhashedStore(t, 62, 5)
	options := newUnhashedOptions(s.fs)
	_, err := Open(options)
	require.ErrorAs(t, err, new(*DigestMismatchError))

	options.IsDigestMismatchRecorded = true
	store := openTestStore(t, options)
	s.requireValues(t, store)
	require.ErrorAs(t, store.VerifyDigest(nil), new(*DigestMismatchError))
}

func TestRecordedDigestMismatchExcusesNoSwap(t *testing.T) {
	s := writeUnhashedStore(t, 62, 0)
	options := newUnhashedOptions(s.cloneWithSwap(t, "/data/store/000021.sst", "/data/store/000027.sst"))
	options.IsDigestMismatchRecorded = true
	_, err := Open(options)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, "computed digest")

	require.NoError(t, options.FS.RemoveAll(snapshotsPath))
	_, err = Open(options)
	require.ErrorIs(t, err, ErrDamaged, "without snapshot files")
}

func computeStoreStatement(t *testing.T, store *Store) ledger.StateStatement {
	require.NoError(t, store.VerifyDigest(nil))
	return store.scrubbed.Load().Statement
}

// requireRepairOfEachSwap returns the number of swaps that Open has refused with errDisputedState.
func (s unhashedStore) requireRepairOfEachSwap(t *testing.T, prepare func(Options)) (disputeCount int) {
	intact := openTestStore(t, newUnhashedOptions(s.fs.CrashClone(vfs.CrashCloneCfg{})))
	expected := computeStoreStatement(t, intact)
	require.NoError(t, intact.Close())
	for index, firstPath := range s.tablePaths {
		for _, secondPath := range s.tablePaths[:index] {
			options := newUnhashedOptions(s.cloneWithSwap(t, firstPath, secondPath))
			prepare(options)
			store, err := Open(options)
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				isDisputed := errors.Is(err, errDisputedState)
				_, err = Open(options)
				require.ErrorIs(t, err, ErrDamaged, "the second Open")
				store, err = RebuildLocally(options, ReplayBounds{LogStartIndex: s.lastIndex, LogEndIndex: s.lastIndex}, nil)
				if isDisputed {
					disputeCount++
				}
				if isDisputed && errors.Is(err, ErrDamaged) {
					continue // The deltas do not reach back to the genesis, so the node needs a peer.
				}
				require.NoError(t, err)
			}
			s.requireValues(t, store)
			require.Equal(t, expected, computeStoreStatement(t, store), "the state after the swap of %s and %s", firstPath, secondPath)
			require.NoError(t, store.Close())
		}
	}
	return disputeCount
}

// With each seed, a swap passes the checks of key ranges, sizes and order, and keeps the state digest.
func TestNoSwapOfUnhashedTablesServesAnOldDelete(t *testing.T) {
	for _, seed := range []uint64{33, 37, 138} {
		require.Positive(t, writeUnhashedWrites(t, seed, 0, true).requireRepairOfEachSwap(t, func(Options) {}))
	}
}

// hashAsRelease020 stores the hash of the tables in the manifest without verifying their rows.
func hashAsRelease020(options Options) {
	// A swap that this Open refuses leaves the manifest without a hash.
	if database, err := engine.Open(options.applyDefaults().getEngineOptions(), "/data/store"); err == nil {
		_ = database.Close() // It never fails.
	}
}

func (s unhashedStore) removeHashTrees(t *testing.T) {
	for _, path := range s.tablePaths {
		require.NoError(t, durable.ReplaceFile(s.fs, path, oldmanifest.RemoveHashTree(readFile(t, s.fs, path))))
	}
}

func TestNoSwapThatRelease020HasHashedServesAnOldValue(t *testing.T) {
	for _, seed := range []uint64{62, 257} {
		s := writeUnhashedStore(t, seed, 0)
		s.removeHashTrees(t)
		s.requireRepairOfEachSwap(t, hashAsRelease020)
	}
}

func TestOnlyTablesFromBeforeRelease020AreVerifiedAtTheUpgrade(t *testing.T) {
	s := writeUnhashedStore(t, 62, 0)
	hashAsRelease020(newUnhashedOptions(s.fs))
	require.Zero(t, s.countVerifiedBytes(t, s.fs), "a store that release 0.2.0 wrote")

	s = writeUnhashedStore(t, 62, 0)
	s.removeHashTrees(t)
	hashAsRelease020(newUnhashedOptions(s.fs))
	require.Positive(t, s.countVerifiedBytes(t, s.fs), "the first Open of older tables")
	require.Zero(t, s.countVerifiedBytes(t, s.fs), "the second Open")
}
