package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func closeSnapshots(scanner *Scanner) {
	now := time.Now()
	scanner.ReleaseSnapshots(now)
	scanner.ReleaseSnapshots(now)
}

func TestPagesAtAnyStartAreRightWhileSnapshotsAreReleased(t *testing.T) {
	for seed := range uint64(100) {
		random, r := rand.New(rand.NewPCG(seed, 2)), newModelReplica()
		if r.commitRandomWrites(random, 100); seed%3 == 0 {
			r.retained = r.copyState()
		}
		r.commitRandomWrites(random, 20)
		earlier, now := r.copyState(), time.Now()
		scanner := r.newScanner(t, ScanLimits{SessionCount: 1, SnapshotCount: 1, IndexMemoryBytes: 500 << random.IntN(8), IndexFileBytes: 1 << 20})
		scan := transaction.ScanRange{IsReverse: seed%2 == 0, MaxBytes: 1 << 20}
		for range 60 {
			r.commitRandomWrites(random, random.IntN(10))
			scan.Limit = 1 + random.IntN(5)
			expected, _ := earlier.ScanItems(scan)
			actual, err := r.readPage(t.Context(), scanner, scan, earlier.id, time.Hour)
			require.NoError(t, err)
			require.Equal(t, expected.Items, append([]transaction.Item(nil), actual.Items...), "seed %d", seed)
			// Besides the next page, a client may repeat this one, and another client may be anywhere.
			if choice := random.IntN(10); choice == 0 {
				scan.StartAfter = []byte(chooseKey(random))
			} else if choice > 1 {
				scan.StartAfter = actual.NextStartAfter
			}
			if now = now.Add(time.Duration(random.IntN(3)) * narrowingInterval); random.IntN(2) == 0 {
				scanner.ReleaseSnapshots(now)
			}
		}
	}
}

func TestLowDiskFirstNarrowsASnapshotAndNeverRepeatsTheIndex(t *testing.T) {
	const keyCount, pageLimit, otherWriteCount = 100, 10, 1000
	r := newModelReplica()
	r.commitKeys("key-%03d", keyCount, []byte("old"))
	earlier, scanner := r.copyState(), r.newScanner(t, DefaultScanLimits)
	scan := transaction.ScanRange{Prefix: []byte("key-"), Limit: pageLimit, MaxBytes: 1 << 20}
	// countIndexedRecords adds records without a key of the scan, and reads one page.
	countIndexedRecords := func() int64 {
		r.commitKeys("other-%d", otherWriteCount, []byte("new"))
		r.recordCount.Store(0)
		page, err := r.readPage(t.Context(), scanner, scan, earlier.id, time.Hour)
		require.NoError(t, err)
		require.Len(t, page.Items, pageLimit)
		scan.StartAfter = page.NextStartAfter
		return r.recordCount.Load()
	}
	require.EqualValues(t, otherWriteCount, countIndexedRecords())
	require.Zero(t, countIndexedRecords())

	now := time.Now()
	scanner.ReleaseSnapshots(now)
	require.Len(t, scanner.sessions[sessionKey{asOf: earlier.id.Version, prefix: "key-"}].snapshot.(*modelState).entries, keyCount-pageLimit)
	require.Zero(t, countIndexedRecords(), "the narrowed snapshot serves the rest")

	scanner.ReleaseSnapshots(now.Add(narrowingInterval - 1))
	require.Zero(t, r.snapshotCount)
	require.EqualValues(t, 3*otherWriteCount, countIndexedRecords(), "the records of the first page are indexed already")

	r.isDiskLow = true
	scanner.ReleaseSnapshots(now.Add(time.Hour))
	require.Zero(t, r.snapshotCount)
	require.EqualValues(t, 5*otherWriteCount, countIndexedRecords(), "an almost full disk gets the file of the index too")
}

func TestSnapshotsRetainOnlyTheirRangeAndABoundedMemory(t *testing.T) {
	r, limits := newModelReplica(), DefaultScanLimits
	r.commitKeys("gate-%d", 5, []byte("open"))
	r.commitKeys("key-%03d", 100, []byte("old"))
	// The model counts one byte per key, so the second scan of all keys is the last with a snapshot.
	limits.IndexMemoryBytes = 75
	scanner := r.newScanner(t, limits)
	for index, prefix := range []string{"gate-", "", "", ""} {
		r.commitKeys("key-%03d", 1, []byte("new"))
		page, err := r.readPage(t.Context(), scanner, transaction.ScanRange{Prefix: []byte(prefix), Limit: 1, MaxBytes: 1 << 20}, r.id, time.Hour)
		require.NoError(t, err)
		require.Equal(t, r.listItems(prefix)[:1], page.Items)
		require.Equal(t, min(index+1, 3), r.snapshotCount)
	}
}
