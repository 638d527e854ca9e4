package requesttable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// storedTable is a table together with the rows that a store would hold.
type storedTable struct {
	*Table
	pages    map[string][]byte
	inactive map[string]InactiveClient
	ordinal  uint64
}

func newStoredTable(limits Limits) *storedTable {
	return &storedTable{Table: New(limits), pages: map[string][]byte{}, inactive: map[string]InactiveClient{}}
}

func newDecision(name string, number uint64) transaction.Decision {
	outcome := transaction.Outcome{Fingerprint: transaction.Fingerprint(number * 31), ConditionIndex: uint32(number)}
	if number%3 > 0 {
		outcome.ID, outcome.ConditionIndex = ledger.TransactionID{Term: 2, Version: ledger.Version(number)}, 0
	}
	return transaction.Decision{Client: []byte(name), Number: number, Outcome: outcome}
}

func (s *storedTable) applyDecisions(t *testing.T, batchTime time.Duration, decisions ...transaction.Decision) {
	batch := transaction.Batch{BatchHeader: transaction.BatchHeader{Time: ledger.Timestamp(batchTime.Microseconds())}, Decisions: decisions}
	s.ApplyBatch(&batch, 0, s.inactive, func(name string, row InactiveClient) {
		var err error
		s.inactive[name], err = DecodeInactiveClient(row.Encode())
		require.NoError(t, err)
	})
}

func (s *storedTable) flushPages() {
	s.ordinal++
	for _, row := range s.TakeChanges(s.ordinal).EncodeRows() {
		if s.pages[string(row.Key)] = row.Value; row.Value == nil {
			delete(s.pages, string(row.Key))
		}
	}
}

func (s *storedTable) reloadPages(t *testing.T) {
	var loader Loader
	for _, key := range slices.Sorted(maps.Keys(s.pages)) {
		require.NoError(t, loader.AddPage([]byte(key), s.pages[key]))
	}
	s.Table = loader.BuildTable(s.limits)
}

func (s *storedTable) getState(t *testing.T, name string, number uint64) transaction.RequestState {
	state, outcome, isActive := s.GetOutcome([]byte(name), number)
	if row, isStored := s.inactive[name]; !isActive && isStored {
		state, outcome = row.GetOutcome(number)
	}
	if state == transaction.RequestDecided {
		require.Equal(t, newDecision(name, number).Outcome, outcome)
	}
	return state
}

func TestWindowKeepsTheHighestOutcomesInAnyOrder(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), newStoredTable(DefaultLimits)
	var retained []uint64
	var expiredThrough uint64
	for step := range uint64(10_000) {
		number := 1 + step + random.Uint64N(3000)
		table.applyDecisions(t, 0, newDecision("client", number))
		if index, found := slices.BinarySearch(retained, number); !found && number > expiredThrough {
			retained = slices.Insert(retained, index, number)
		}
		if len(retained) > transaction.RetainedOutcomeCount {
			expiredThrough, retained = retained[0], retained[1:]
		}
		if step%50 == 0 {
			table.flushPages()
			require.Less(t, len(table.pages), 70, "expired pages must be deleted")
		}
		if step%1000 == 0 {
			table.reloadPages(t)
		}
		probe, expected := 1+step+random.Uint64N(3000), transaction.RequestNew
		if slices.Contains(retained, probe) {
			expected = transaction.RequestDecided
		} else if probe <= expiredThrough {
			expected = transaction.RequestEvicted
		}
		require.Equal(t, expected, table.getState(t, "client", probe), "step %d, number %d", step, probe)
	}
}

func TestEachLimitShrinksTheLeastRecentlyActiveClient(t *testing.T) {
	for _, limits := range []Limits{
		{IdleTimeout: time.Hour, MaxActiveClients: 9, MaxOutcomes: 9},
		{IdleTimeout: 9 * time.Hour, MaxActiveClients: 2, MaxOutcomes: 9},
		{IdleTimeout: 9 * time.Hour, MaxActiveClients: 9, MaxOutcomes: 4},
	} {
		table := newStoredTable(limits)
		table.applyDecisions(t, 0, newDecision("recent", 1), newDecision("idle", 3), newDecision("idle", 9))
		table.applyDecisions(t, time.Minute, newDecision("recent", 2))
		require.Empty(t, table.inactive)
		table.flushPages()
		table.applyDecisions(t, time.Hour, newDecision("new", 1))
		table.flushPages()
		require.Equal(t, []string{"idle"}, slices.Collect(maps.Keys(table.inactive)))
		require.Len(t, table.pages, 2)
		for range 2 { // inactive, then active again
			require.Equal(t, transaction.RequestEvicted, table.getState(t, "idle", 3))
			require.Equal(t, transaction.RequestNew, table.getState(t, "idle", 4))
			require.Equal(t, transaction.RequestDecided, table.getState(t, "idle", 9))
			table.applyDecisions(t, time.Hour, newDecision("idle", 10))
			require.True(t, table.IsActive([]byte("idle")))
		}
	}
}

func TestReloadsChangeNoRow(t *testing.T) {
	limits := Limits{IdleTimeout: 30 * time.Second, MaxActiveClients: 12, MaxOutcomes: 60}
	random, expected, actual := rand.New(rand.NewPCG(3, 4)), newStoredTable(limits), newStoredTable(limits)
	var batchTime time.Duration
	for step := range uint64(5000) {
		batchTime += time.Duration(random.IntN(3)+100*(random.IntN(200)/199)) * time.Second
		decision := newDecision(fmt.Sprint(random.IntN(1+random.IntN(30))), 1+step+random.Uint64N(100))
		expected.applyDecisions(t, batchTime, decision)
		actual.applyDecisions(t, batchTime, decision)
		if random.IntN(20) == 0 {
			expected.flushPages()
			actual.flushPages()
			actual.reloadPages(t)
			require.Equal(t, expected.pages, actual.pages)
			require.Equal(t, expected.inactive, actual.inactive)
		}
	}
}

func FuzzDecodeRows(f *testing.F) {
	f.Add(encodePageKey("client", 1), (&page{entries: []entry{{number: 2}, {number: 1}}}).encodeValue())
	f.Add([]byte{}, InactiveClient{expiredThrough: 4}.Encode())
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if row, err := DecodeInactiveClient(value); err == nil {
			actual, err := DecodeInactiveClient(row.Encode())
			require.NoError(t, err)
			require.Equal(t, row, actual)
		}
		var loader Loader
		if loader.AddPage(key, value) == nil {
			require.True(t, slices.IsSortedFunc(loader.BuildTable(DefaultLimits).byActivity.oldest.getEntries(), compareEntries))
		}
	})
}
