package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// upgradingStore applies one batch a second, and leaves its flushes to the test.
type upgradingStore struct {
	*Store
	flushes []*Flush
}

func openUpgradingStore(t testing.TB, options Options) *upgradingStore {
	options.Genesis.FormatVersion = int(ledger.ClusterVersion2)
	return &upgradingStore{Store: openTestStore(t, options)}
}

func (s *upgradingStore) applyBatch(t testing.TB, batch transaction.Batch) {
	position := s.GetPosition()
	batch.Term, batch.FirstVersion, batch.Time = 1, position.LastID.Version+1, position.Time+1e6
	flush, err := s.ApplyEntry(cluster.LogPosition{Term: 1, Index: position.Log.Index + 1}, &batch)
	require.NoError(t, err)
	if flush != nil {
		s.flushes = append(s.flushes, flush)
	}
}

func (s *upgradingStore) applyUpgrade(t testing.TB) {
	position, upgrade := s.GetPosition(), ledger.Upgrade{ClusterVersion: ledger.ClusterVersion3}
	record := ledger.Record{Kind: ledger.KindUpgrade, ID: ledger.TransactionID{Term: 1, Version: position.LastID.Version + 1}, Time: position.Time, Payload: upgrade.AppendPayload(nil)}
	s.applyBatch(t, transaction.Batch{BatchHeader: transaction.BatchHeader{RecordCount: 1, RequestsFlush: true}, Frames: record.AppendFrame(nil)})
}

func (s *upgradingStore) applyRefusal(t *testing.T, client []byte, number uint64, requestsFlush bool) {
	decision := transaction.Decision{Client: client, Number: number, Outcome: transaction.Outcome{Fingerprint: transaction.Fingerprint(number)}}
	s.applyBatch(t, transaction.Batch{BatchHeader: transaction.BatchHeader{RequestsFlush: requestsFlush}, Decisions: []transaction.Decision{decision}})
}

func (s *upgradingStore) writeFlushes(t testing.TB, remainingCount int) {
	for ; len(s.flushes) > remainingCount; s.flushes = s.flushes[1:] {
		require.NoError(t, writeTestFlush(s.Store, s.flushes[0]))
	}
}

func (s *upgradingStore) getState(t *testing.T, client []byte, number uint64) transaction.RequestState {
	state, outcome, err := s.GetOutcome(client, number)
	require.NoError(t, err)
	if state == transaction.RequestDecided {
		require.EqualValues(t, number, outcome.Fingerprint)
	}
	return state
}

func formatLegacyKey(opening string) []byte {
	return transaction.AppendLegacySessionID([]byte{0}, []byte(opening))
}

func TestRekeyedRowsDoNotDependOnThePreparation(t *testing.T) {
	const requestCount = 150
	defer func(previous int) { maxRekeyRunBytes = previous }(maxRekeyRunBytes)
	for seed := range uint64(8) {
		var expectedDeltas map[string]string
		for variant, preparedAt := range []uint64{0, 1, requestCount / 2, requestCount - 5, requestCount} {
			maxRekeyRunBytes = []int{1 << 20, 300}[variant%2]
			options, random := newExpiryOptions(), rand.New(rand.NewPCG(seed, 0))
			options.Deterministic = variant%3 == 0
			store := openUpgradingStore(t, options)
			keys := map[uint64][]byte{}
			for number := uint64(1); number <= requestCount; number++ {
				// The names with a NUL and with a dot sort differently by their old and their new keys.
				principal, opening := []string{"", "first", "second"}[random.IntN(3)], []string{"a", "a\x00", "a.1", "a-", "b"}[random.IntN(5)]
				date := ledger.FormatClientDate(time.UnixMicro(int64(store.GetPosition().Time)).Truncate(10 * time.Second))
				clientID := []string{fmt.Sprintf("%s.%d", opening, random.IntN(4)), ledger.FormatSessionID(opening, "secret"), ledger.FormatSessionID(date, "secret")}[random.IntN(3)]
				if keys[number] = formatLegacyKey(opening); clientID[len(clientID)-2] != '.' {
					keys[number] = []byte("\x00" + clientID)
				}
				store.applyRefusal(t, []byte(principal+"\x00"+clientID), number, random.IntN(12) == 0)
				store.writeFlushes(t, variant%3)
				if number == preparedAt {
					store.PrepareUpgrade(ledger.ClusterVersion3)
				}
			}
			store.applyUpgrade(t)
			require.True(t, store.PrepareUpgrade(ledger.ClusterVersion3))
			listStates := func() (states []transaction.RequestState) {
				for number := uint64(1); number <= requestCount; number++ {
					states = append(states, store.getState(t, keys[number], number))
					require.NotEqual(t, transaction.RequestNew, states[number-1], "outcome of %q, number %d, with seed %d", keys[number], number, seed)
				}
				return states
			}
			unflushedStates := listStates()
			require.Contains(t, unflushedStates, transaction.RequestDecided)
			_, err := store.ExportRefusals(1<<20, func() error { return nil })
			require.Error(t, err, "an export must not omit the rows of the index")
			store.writeFlushes(t, 0)
			require.Equal(t, unflushedStates, listStates())
			names, err := options.FS.List(options.getPath(rekeyDirectoryName))
			require.NoError(t, err)
			require.Empty(t, names, "runs after the flush")
			if deltas := readFiles(t, options.FS, snapshotsPath, snapshot.DeltaSuffix); variant == 0 {
				expectedDeltas = deltas
				require.NotEmpty(t, deltas)
			} else {
				require.Equal(t, expectedDeltas, deltas, "deltas with seed %d and a preparation at %d", seed, preparedAt)
			}
		}
	}
}

func TestRowsOfAppliedDeltasAreRekeyedAfterAPreparation(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	source := openUpgradingStore(t, options)
	source.applyRefusal(t, []byte("first\x00gate.0"), 1, false)
	for index := range testClientCount {
		source.applyRefusal(t, formatClient(index), 1, index == testClientCount-1)
	}
	require.False(t, source.requests.IsActive([]byte("first\x00gate.0")))
	source.writeFlushes(t, 0)
	var paths []string
	for _, delta := range listFiles(t, source.Store).Deltas {
		paths = append(paths, source.snapshots.GetPath(delta.Name))
	}

	options.DataDirectory, options.Deterministic = "/follower", true
	follower := openUpgradingStore(t, options)
	follower.PrepareUpgrade(ledger.ClusterVersion3)
	require.NoError(t, follower.ApplyDeltas(paths...))
	follower.applyUpgrade(t)
	require.Equal(t, transaction.RequestDecided, follower.getState(t, formatLegacyKey("gate"), 1), "state of an entry from a delta")
}

func TestRowAfterTheUpgradeReplacesItsUnflushedSources(t *testing.T) {
	store, key := openUpgradingStore(t, newTestOptions(vfs.NewMem())), formatLegacyKey("gate")
	store.applyRefusal(t, []byte("first\x00gate.0"), 1, false)
	store.applyUpgrade(t)
	store.applyRefusal(t, transaction.GetDecisionClient([]byte("first"), key), 2, false)
	for index := range testClientCount {
		store.applyRefusal(t, formatClient(index), 1, false)
	}
	require.False(t, store.requests.IsActive(key))
	for range 2 {
		require.Equal(t, transaction.RequestDecided, store.getState(t, key, 1))
		require.Equal(t, transaction.RequestDecided, store.getState(t, key, 2))
		store.writeFlushes(t, 0)
	}
}

func TestOnlyItsOwnerExpiresTheEntriesOfALegacySession(t *testing.T) {
	const pendingNumber, firstForeignNumber = 2, 1 << 62
	options, key := newTestOptions(vfs.NewMem()), formatLegacyKey("gate")
	options.RequestLimits = requesttable.Limits{}
	store := openUpgradingStore(t, options)
	store.applyRefusal(t, []byte("first\x00gate.0"), 1, false)
	store.applyUpgrade(t)
	sendEntries := func(principal string, firstNumber uint64) {
		for index := range uint64(transaction.RetainedOutcomeCount + 1) {
			store.applyRefusal(t, transaction.GetDecisionClient([]byte(principal), key), firstNumber+index, index == transaction.RetainedOutcomeCount)
			store.writeFlushes(t, 0)
		}
		require.NoError(t, store.Close())
		store = openUpgradingStore(t, options)
	}
	sendEntries("second", firstForeignNumber)
	require.Equal(t, transaction.RequestNew, store.getState(t, key, pendingNumber), "state of the pending entry")
	require.Equal(t, transaction.RequestDecided, store.getState(t, key, firstForeignNumber), "state of a foreign entry")
	_, _, found := store.GetActiveOutcome(key, firstForeignNumber)
	require.False(t, found, "memory alone does not have the outcome")

	sendEntries("first", pendingNumber)
	require.Equal(t, transaction.RequestEvicted, store.getState(t, key, pendingNumber))
	require.Equal(t, transaction.RequestDecided, store.getState(t, key, firstForeignNumber))
}

// BenchmarkUpgrade reports the three steps for a request table with the rows of outboxes. Use -benchtime 1x.
func BenchmarkUpgrade(b *testing.B) {
	const batchSize = 5000
	for _, rowCount := range []int{500_000, 1_500_000, 4_500_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			store := openUpgradingStore(b, Options{DataDirectory: b.TempDir(), Genesis: newExpiryOptions().Genesis})
			for first := 0; first < rowCount; first += batchSize {
				batch := transaction.Batch{BatchHeader: transaction.BatchHeader{RequestsFlush: first%(20*batchSize) == 0}}
				for index := first; index < first+batchSize; index++ {
					batch.Decisions = append(batch.Decisions, transaction.Decision{Client: fmt.Appendf(nil, "gate\x00gate.%020x.%d@0123abcd", index/32, index%32), Number: 1<<60 + uint64(index)})
				}
				store.applyBatch(b, batch)
				store.writeFlushes(b, 0)
			}
			measureStep := func(unit string, run func()) {
				startTime := time.Now()
				run()
				b.ReportMetric(time.Since(startTime).Seconds(), unit)
			}
			measureStep("sort-s", func() {
				for !store.PrepareUpgrade(ledger.ClusterVersion3) {
					time.Sleep(time.Millisecond)
				}
			})
			measureStep("apply-s", func() { store.applyUpgrade(b) })
			measureStep("flush-s", func() { store.writeFlushes(b, 0) })
		})
	}
}
