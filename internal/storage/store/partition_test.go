package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

func TestRowsOfOverlappingDeltasArePartitionedEvenly(t *testing.T) {
	const deltaCount, rowsPerDelta = 4, 8000
	options := newTestOptions(vfs.NewMem())
	options.Shape = engine.DefaultShape
	store := openTestStore(t, options)
	for deltaIndex := range deltaCount {
		position := store.GetPosition()
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: position.LastID.Version + 1}, Time: position.Time}
		for rowIndex := range rowsPerDelta {
			key := fmt.Appendf(nil, "shared/prefix/%06d", rowIndex*deltaCount+deltaIndex)
			record.Writes = append(record.Writes, ledger.Write{Key: key, Value: make([]byte, 100)})
		}
		applyAndFlushRecord(t, store, &record)
	}

	view := store.database.AcquireView()
	defer view.Release()
	boundaries, err := view.PartitionKeyspace(liverows.Keyspace, 1, func() {})
	require.NoError(t, err)
	require.True(t, slices.IsSortedFunc(boundaries, bytes.Compare))
	require.LessOrEqual(t, len(boundaries), engine.PartitionCount)
	start := keyspaceLive.encodeKey(nil)
	for _, end := range append(boundaries, (keyspaceLive + 1).encodeKey(nil)) {
		var part Position
		require.NoError(t, view.VisitRows(engine.KeyRange{Start: start, End: end}, func(row *engine.Row) error { return part.addLiveRow(row.Key, row.Value, nil) }))
		require.LessOrEqual(t, part.KeyCount, uint64(2*deltaCount*rowsPerDelta/engine.PartitionCount), "range from %q", start)
		start = end
	}

	boundaries, err = view.PartitionKeyspace(liverows.Keyspace, minPartitionBytes, func() {})
	require.NoError(t, err)
	require.Empty(t, boundaries)
}

const partitionedKeyCount = 40_000

// openPartitionedStore returns a store with several segments of the state hash, in a base and later deltas.
func openPartitionedStore(t *testing.T) (*Store, Options) {
	const keyCount, writesPerDelta = partitionedKeyCount, 2500
	options := newTestOptions(vfs.NewMem())
	options.Genesis.SnapshotInterval, options.Shape.StepBytes = 1000, 128<<10
	store, random := openTestStore(t, options), rand.New(rand.NewPCG(1, 2))
	entryHashes := map[int]ledger.Hash{}
	// The deltas after the base put and delete keys on both sides of each boundary.
	for range snapshot.BaseIntervalFlushes + 6 {
		position := store.GetPosition()
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: position.LastID.Version + 1}, Time: position.Time}
		for _, index := range random.Perm(keyCount)[:writesPerDelta] {
			write := ledger.Write{Key: fmt.Appendf(nil, "key/%06d", index), Delete: random.IntN(4) == 0}
			write.ReplacedHash, write.Replaces = entryHashes[index]
			if delete(entryHashes, index); !write.Delete {
				entryHashes[index] = ledger.HashEntry(write.Key, record.ID.Version, nil)
			}
			record.Writes = append(record.Writes, write)
		}
		applyAndFlushRecord(t, store, &record)
	}
	return store, options
}

func TestParallelPassResumesFromEachCursor(t *testing.T) {
	store, _ := openPartitionedStore(t)
	expected := scrubState(t, store)
	reader, err := store.OpenRetainedState(store.GetDurableIndex())
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()
	reader.options.Deterministic = false
	errInterrupted := errors.New("interrupted")
	// The first step size gives one region, and the second several.
	for _, stepBytes := range []int64{16 << 10, 2 << 10} {
		reader.options.Shape.StepBytes = stepBytes
		var cursors []DigestCursor
		var totalBytes int
		runPass := func(pass *digestPass, failingOffset int) (ledger.StateStatement, error) {
			totalBytes = 0
			throttle := pacing.Throttle(func(bytes int) error {
				// Only one part fails, so later ones can complete.
				if totalBytes += bytes; totalBytes-bytes <= failingOffset && failingOffset < totalBytes {
					return errInterrupted
				}
				return nil
			})
			return pass.hashRemainingRowsInParallel(throttle.SerializeCalls(), func(cursor DigestCursor) { cursors = append(cursors, cursor) }, nil)
		}
		newPass := func() *digestPass { return &digestPass{reader: reader, hasher: statehash.NewHasher()} }
		actual, err := runPass(newPass(), -1)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Greater(t, len(cursors), 2, "parts with step size %d", stepBytes)
		_, err = runPass(newPass(), totalBytes/3)
		require.ErrorIs(t, err, errInterrupted)
		for _, cursor := range slices.Clone(cursors) {
			actual, err := runPass(decodeDigestPass(reader, cursor), -1)
			require.NoError(t, err, "the resumed pass")
			require.Equal(t, expected, actual, "the resumed pass")
		}
	}
}

func TestVerificationOfACompressedBaseIsPacedByItsStoredSize(t *testing.T) {
	const valueBytes = 1000
	options := newTestOptions(vfs.NewMem())
	options.Genesis.SnapshotInterval, options.Shape = 1000, engine.DefaultShape
	store := openTestStore(t, options)
	for flushIndex := range snapshot.BaseIntervalFlushes {
		position := store.GetPosition()
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: position.LastID.Version + 1}, Time: position.Time}
		for rowIndex := range 200 {
			record.Writes = append(record.Writes, ledger.Write{Key: fmt.Appendf(nil, "key/%02d/%03d", flushIndex, rowIndex), Value: make([]byte, valueBytes)})
		}
		applyAndFlushRecord(t, store, &record)
	}
	pacedBytes := 0
	_, err := VerifyBaseDigest(options, store.snapshots.GetPath(snapshot.FormatBaseName(store.GetDurableIndex())), func(bytes int) error {
		pacedBytes += bytes
		return nil
	})
	require.NoError(t, err)
	require.Positive(t, pacedBytes)
	require.Less(t, pacedBytes, int(store.GetPosition().KeyCount)*valueBytes/2)
}

func TestStateHashIsIndependentOfThePartition(t *testing.T) {
	store, options := openPartitionedStore(t)
	reader, err := store.OpenRetainedState(store.GetDurableIndex())
	require.NoError(t, err)
	reader.options.Deterministic = false
	reader.PollProgress()
	boundaries, err := reader.findPartBoundaries(1)
	require.NoError(t, err)
	require.True(t, reader.PollProgress(), "the search for boundaries is progress")
	require.Greater(t, len(boundaries), 2)
	actual, err := reader.hashState(boundaries, nil, nil)
	require.NoError(t, errors.Join(err, reader.Close()))
	require.Equal(t, scrubState(t, store), actual)

	// A restore writes the tables of each range concurrently.
	require.NoError(t, store.snapshots.WriteManifest(reader.point.buildManifest(options.Genesis.LedgerID)))
	options.DataDirectory, options.Shape.StepBytes, options.Deterministic = "/restored", 4<<10, false
	restored, err := RestoreSignedSnapshot(options, snapshotsPath, actual)
	require.NoError(t, err)
	require.Equal(t, actual, scrubState(t, restored))
	for index := range partitionedKeyCount {
		key := fmt.Appendf(nil, "key/%06d", index)
		expected, err := store.GetEntry(key)
		require.NoError(t, err)
		entry, err := restored.GetEntry(key)
		require.NoError(t, err)
		require.Equal(t, expected, entry)
	}
	require.NoError(t, restored.Close())
}

func applyAndFlushRecord(t testing.TB, store *Store, record *ledger.Record) {
	t.Helper()
	batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: record.ID.Version, Time: record.Time}}
	batch.Frames, batch.RecordCount = record.AppendFrame(nil), 1
	flush, err := store.ApplyEntry(cluster.LogPosition{Term: 2, Index: store.GetPosition().Log.Index + 1}, batch)
	require.NoError(t, err)
	require.NoError(t, writeTestFlush(store, flush))
}
