package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

const testClientLifetime = 20 * time.Second

func newExpiryOptions() Options {
	options := newTestOptions(vfs.NewMem())
	options.Genesis.SnapshotInterval, options.Genesis.CreatedAt = 1<<40, 1_800_000_000e6
	options.RequestLimits.MaxTimeStep, options.RequestLimits.DatedLifetime = time.Second, testClientLifetime
	return options
}

func formatDatedClient(store *Store) []byte {
	return []byte("clerk\x00gate" + ledger.FormatClientDate(time.UnixMicro(int64(store.GetPosition().Time))))
}

// applyRequest applies one write, one second after the previous one.
func applyRequest(t *testing.T, store *Store, client []byte, number uint64, write ledger.Write) {
	t.Helper()
	position := store.GetPosition()
	previous, err := store.GetEntry(write.Key)
	require.NoError(t, err)
	write.Replaces, write.ReplacedHash = previous.HasValue(), ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
	record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 1, Version: position.LastID.Version + 1}, Time: position.Time + 1e6, Writes: []ledger.Write{write}}
	flush, err := store.ApplyEntry(cluster.LogPosition{Term: 1, Index: position.Log.Index + 1}, &transaction.Batch{
		BatchHeader: transaction.BatchHeader{Term: 1, FirstVersion: record.ID.Version, Time: record.Time, RecordCount: 1},
		Frames:      record.AppendFrame(nil), Decisions: []transaction.Decision{{Client: client, Number: number, Outcome: transaction.Outcome{ID: record.ID}}},
	})
	require.NoError(t, err)
	if flush != nil {
		require.NoError(t, writeTestFlush(store, flush))
	}
}

func countStoredRows(t *testing.T, store *Store, space keyspace) (rowCount int) {
	t.Helper()
	view := store.database.AcquireView()
	defer view.Release()
	require.NoError(t, scanRows(view, space, engine.KeyRange{}, func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func TestStateDoesNotDependOnWhichExpiredRowsAreDropped(t *testing.T) {
	const lastVersion, horizon = 600, 570
	lazyOptions, compactingOptions := newExpiryOptions(), newExpiryOptions()
	lazyOptions.Shape = engine.Shape{RunsPerTier: 1000, StepBytes: 1 << 30, BottomRatio: 1}
	var statements []ledger.StateStatement
	for _, options := range []Options{lazyOptions, compactingOptions} {
		store := openTestStore(t, options)
		for version := 2; version <= lastVersion; version++ {
			write := ledger.Write{Key: formatKey(version), Delete: true}
			if version%20 == 0 && version < lastVersion {
				write = ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: fmt.Appendf(nil, `{"horizon":%d}`, version-10)}
			}
			applyRequest(t, store, formatDatedClient(store), 1, write)
		}
		require.NoError(t, store.Close())
		store = openTestStore(t, options)
		for version := 2; version < horizon+10; version++ {
			entry, err := store.GetEntry(formatKey(version))
			require.NoError(t, err)
			require.Equal(t, version > horizon, entry.Deleted, "version %d", version)
			small, _, err := store.GetSmallEntry(formatKey(version), nil)
			require.NoError(t, err)
			require.Equal(t, entry, small)
		}
		for _, space := range []keyspace{keyspaceTombstones, keyspaceInactive} {
			if options.Shape == lazyOptions.Shape {
				require.Greater(t, countStoredRows(t, store, space), 500)
			} else {
				require.Less(t, countStoredRows(t, store, space), 100)
			}
		}
		reader, err := store.OpenRetainedState(store.GetDurableIndex())
		require.NoError(t, err)
		statement, err := reader.ComputeStatement(nil)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		statements = append(statements, statement)
	}
	require.Equal(t, statements[0], statements[1])
}

func TestForgottenClientNeverHasANewRequest(t *testing.T) {
	store := openTestStore(t, newExpiryOptions())
	write, dated := ledger.Write{Key: []byte("key")}, formatDatedClient(store)
	active := append(formatDatedClient(store), "@tag"...)
	requireState := func(client []byte, number uint64, expected transaction.RequestState) {
		t.Helper()
		actual, _, err := store.GetOutcome(client, number)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	permanent := [][]byte{[]byte("clerk\x00gate"), []byte("clerk\x00unset-clock~t0000000060"), append([]byte{0xff}, dated...)}
	for _, client := range append(permanent, dated) {
		applyRequest(t, store, client, 1, write)
	}
	for number := range uint64(testClientLifetime.Seconds()) {
		if number == 5 {
			require.False(t, store.requests.IsActive(dated))
			requireState(dated, 1, transaction.RequestDecided)
			requireState(dated, 2, transaction.RequestNew)
		}
		applyRequest(t, store, active, number+1, write)
		applyRequest(t, store, formatDatedClient(store), 1, write)
	}
	requireState(active, 100, transaction.RequestNew)
	requireState(formatDatedClient(store), 1, transaction.RequestNew)
	for _, client := range permanent {
		requireState(client, 1, transaction.RequestDecided)
	}
	requireState(dated, 1, transaction.RequestEvicted)
	// The leader prefetched this request before the client was forgotten.
	applyRequest(t, store, dated, 2, write)
	requireState(dated, 1, transaction.RequestEvicted)
	requireState(dated, 2, transaction.RequestEvicted)
}

func TestIdempotencyKeyIsRetainedForItsLifetimeOnly(t *testing.T) {
	options := newExpiryOptions()
	options.RequestLimits.MaxTimeStep = time.Hour
	store, name := openTestStore(t, options), ledger.AppendHashedID([]byte("clerk\x00"), ledger.IdempotencyKeyMarker, []byte("order-1"))
	applyAfter := func(delay time.Duration, decisions ...transaction.Decision) transaction.RequestState {
		position := store.GetPosition()
		header := transaction.BatchHeader{Term: 2, FirstVersion: position.LastID.Version + 1, Time: position.Time + ledger.Timestamp(delay.Microseconds())}
		_, err := store.ApplyEntry(cluster.LogPosition{Term: 2, Index: position.Log.Index + 1}, &transaction.Batch{BatchHeader: header, Decisions: decisions})
		require.NoError(t, err)
		state, _, err := store.GetOutcome(name, 1)
		require.NoError(t, err)
		return state
	}
	// The second round uses the key again.
	for range 2 {
		applyAfter(time.Second, transaction.Decision{Client: name, Number: 1})
		require.False(t, store.requests.IsActive(name))
		for range 24 {
			require.Equal(t, transaction.RequestDecided, applyAfter(time.Hour), "state within the lifetime")
		}
		require.Equal(t, transaction.RequestNew, applyAfter(time.Second), "state after the lifetime")
		require.True(t, store.applied.Expiry.isRowExpired(keyspaceInactive, name, store.findRowLocked(keyspaceInactive.encodeKey(name))), "a compaction drops the row")
	}
}
