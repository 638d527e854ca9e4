package requesttable

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestWindowEqualsASortedListInAnyOrderOfNumbers(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawInteger := func() uint64 { return random.Uint64() >> random.IntN(64) }
		var actual window
		var expected []entry
		var expiredThrough uint64
		// A number is up to spread below the highest, so it may be in any block, repeated or expired.
		highest, spread := uint64(1)<<(12+2*seed), uint64(1)<<(seed%13)
		for step := range 3 * transaction.RetainedOutcomeCount {
			highest += random.Uint64N(3)
			added := entry{number: highest - random.Uint64N(spread), fingerprint: transaction.Fingerprint(random.Uint64()), term: ledger.Term(drawInteger()), detail: drawInteger()}
			if seed%5 == 0 && step == 100*int(seed) {
				added = retirement
			}
			index, isKnown := slices.BinarySearchFunc(expected, added, compareEntries)
			stored, found := actual.findEntry(added.number)
			require.True(t, found == isKnown && (!found || stored == expected[index]), "seed %d, step %d", seed, step)
			isNew := !isKnown && added.number > expiredThrough
			require.Equal(t, isNew, actual.insertEntry(added))
			if isNew {
				if expected = slices.Insert(expected, index, added); len(expected) > transaction.RetainedOutcomeCount {
					expiredThrough, expected = expected[0].number, expected[1:]
				}
			}
			if random.IntN(2000) == 0 {
				expiredThrough = max(expiredThrough, highest-random.Uint64N(2000))
				expected = slices.DeleteFunc(expected, func(old entry) bool { return old.number <= expiredThrough })
				actual.expireThrough(expiredThrough)
			}
			outcomes := slices.DeleteFunc(slices.Clone(expected[max(len(expected)-2, 0):]), func(last entry) bool { return last.number == math.MaxUint64 })
			require.Equal(t, append([]entry{{number: expiredThrough}}, outcomes...)[len(outcomes)].number, actual.getLastNumber())
			require.Equal(t, []uint64{expiredThrough, uint64(len(expected))}, []uint64{actual.expiredThrough, uint64(actual.countEntries())})
			require.True(t, step%16 > 0 || slices.Equal(expected, actual.getEntries()), "seed %d, step %d", seed, step)
		}
	}
}

// applyHandoffs gives each of the terminals requestCount committed outcomes.
func applyHandoffs(table *Table, terminalCount, requestCount int) {
	batch := &transaction.Batch{Decisions: make([]transaction.Decision, terminalCount)}
	for index := range batch.Decisions {
		batch.Decisions[index].Client = []byte{'t', byte(index), byte(index >> 8)}
	}
	for number := range uint64(requestCount) {
		for index := range batch.Decisions {
			id := ledger.TransactionID{Term: 2, Version: ledger.Version(4000*number) + ledger.Version(index) + 1}
			batch.Decisions[index].Number, batch.Decisions[index].Outcome = number+1, transaction.Outcome{Fingerprint: transaction.Fingerprint(rand.Uint64()), ID: id}
		}
		table.ApplyBatch(batch, 0, nil, nil)
		table.added = table.added[:0]
	}
}

func TestFullWindowTakesAtMostTwentyBytesPerOutcome(t *testing.T) {
	const terminalCount = 200
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	table, startBytes := New(DefaultLimits), measureHeap()
	applyHandoffs(table, terminalCount, 3*transaction.RetainedOutcomeCount)
	usedBytes := measureHeap() - startBytes
	require.LessOrEqual(t, usedBytes/int64(table.outcomeCount), int64(20))
}

func BenchmarkApplyToFullWindows(b *testing.B) {
	const terminalCount, requestCount = 4000, 4 * transaction.RetainedOutcomeCount
	for b.Loop() {
		applyHandoffs(New(DefaultLimits), terminalCount, requestCount)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*terminalCount*requestCount), "ns/outcome")
}
