package history

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// modelState is the last write of each key at one version.
type modelState struct {
	id      ledger.TransactionID
	entries map[string]transaction.Entry
	onClose func()
}

func (s *modelState) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	page, pageBytes := transaction.Page{ReadAt: s.id}, 0
	keys := slices.Sorted(maps.Keys(s.entries))
	if scan.IsReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		entry := s.entries[key]
		if entry.Deleted && isKeyInRange(key, scan) && !scan.PageEnd.IsZero() && !time.Now().Before(scan.PageEnd) && entry.ID.Version%2 == 0 {
			page.HasMore, page.NextStartAfter = true, []byte(key)
			break
		}
		if !entry.HasValue() || !isKeyInRange(key, scan) {
			continue
		}
		if page.HasMore = len(page.Items) == scan.Limit || pageBytes >= scan.MaxBytes; page.HasMore {
			break
		}
		page.Items = append(page.Items, transaction.Item{Key: []byte(key), Value: entry.Value, ID: entry.ID})
		pageBytes += len(key) + len(entry.Value)
	}
	return page, nil
}

func (s *modelState) NarrowRange(remaining transaction.ScanRange) {
	maps.DeleteFunc(s.entries, func(key string, _ transaction.Entry) bool { return !isKeyInRange(key, remaining) })
}

func (s *modelState) EstimateMemoryBytes() int64 {
	return int64(len(s.entries))
}

func (s *modelState) Close() {
	s.onClose()
}

func (s *modelState) listItems(prefix string) []transaction.Item {
	page, _ := s.ScanItems(transaction.ScanRange{Prefix: []byte(prefix), Limit: 1 << 30, MaxBytes: 1 << 30})
	return page.Items
}

type modelReplica struct {
	modelState
	bodies        [][]byte
	recordCount   atomic.Int64 // read from the ledger
	snapshotCount int
	files         []*os.File
	isDiskLow     bool
	// retained, unless nil, is the result of OpenEarlierState.
	retained *modelState
}

func newModelReplica() *modelReplica {
	return &modelReplica{modelState: modelState{entries: map[string]transaction.Entry{}}}
}

// commitWrites deletes the keys whose value is nil.
func (r *modelReplica) commitWrites(values map[string][]byte) {
	r.id = ledger.TransactionID{Term: ledger.Term(2 + len(r.bodies)/100), Version: r.id.Version + 1}
	record := ledger.Record{Kind: ledger.KindTransaction, ID: r.id}
	for key, value := range values {
		previous := r.entries[key]
		record.Writes = append(record.Writes, ledger.Write{Key: []byte(key), Value: value, Delete: value == nil, PreviousVersion: previous.ID.Version, Replaces: previous.HasValue()})
		r.entries[key] = transaction.Entry{ID: r.id, Value: value, Deleted: value == nil}
	}
	r.bodies = append(r.bodies, record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
}

func (r *modelReplica) commitKeys(format string, keyCount int, value []byte) {
	for index := range keyCount {
		r.commitWrites(map[string][]byte{fmt.Sprintf(format, index): value})
	}
}

func chooseKey(random *rand.Rand) string {
	return fmt.Sprint([]string{"a/", "b/", transaction.SystemKeyPrefix}[random.IntN(3)], random.IntN(1+random.IntN(40)))
}

func (r *modelReplica) commitRandomWrites(random *rand.Rand, recordCount int) {
	for range recordCount {
		values := map[string][]byte{}
		for range 1 + random.IntN(4) {
			values[chooseKey(random)] = [][]byte{nil, {}, fmt.Append(nil, r.id), bytes.Repeat([]byte{byte(r.id.Version)}, 90)}[random.IntN(4)]
		}
		r.commitWrites(values)
	}
}

func (r *modelReplica) copyState() *modelState {
	return &modelState{id: r.id, entries: maps.Clone(r.entries), onClose: func() { r.snapshotCount-- }}
}

func (r *modelReplica) openSource() (Source, func()) {
	return func(first, last ledger.Version, visit func([]byte) error) error {
		r.recordCount.Add(int64(last - first + 1))
		return (&memoryLedger{bodies: r.bodies}).visitBodies(first, last, visit)
	}, func() {}
}

func (r *modelReplica) getItems(keys [][]byte, asOf ledger.TransactionID, maxBytes int) (transaction.Page, error) {
	return NewGetter().GetItems(r.openSource, r.readEntry, bindFinder(findNoDelete), keys, asOf, maxBytes)
}

func (r *modelReplica) readEntry(key []byte) (transaction.Entry, error) {
	return r.entries[string(key)], nil
}

func (r *modelReplica) newScanner(t *testing.T, limits ScanLimits) *Scanner {
	t.Helper()
	directory := t.TempDir()
	scanner := NewScanner(ScannerOptions{Limits: limits, IsDiskLow: func() bool { return r.isDiskLow }, CreateFile: func() (TemporaryFile, error) {
		file, err := os.CreateTemp(directory, "")
		r.files = append(r.files, file)
		return file, err
	}})
	t.Cleanup(func() {
		scanner.Close()
		require.Zero(t, scanner.snapshotCount)
		require.Zero(t, scanner.budget.memoryBytes.Load())
		require.Zero(t, scanner.budget.fileBytes.Load())
	})
	return scanner
}

func (r *modelReplica) readPage(ctx context.Context, scanner *Scanner, scan transaction.ScanRange, asOf ledger.TransactionID, pageTime time.Duration) (transaction.Page, error) {
	return scanner.ScanItems(ctx, Replica{State: r, OpenSource: r.openSource, OpenSnapshot: func() (Snapshot, error) {
		r.snapshotCount++
		return r.copyState(), nil
	}, OpenEarlierState: func() (Snapshot, ledger.Version) {
		if r.retained == nil {
			return nil, 0
		}
		r.snapshotCount++
		return &modelState{id: r.retained.id, entries: maps.Clone(r.retained.entries), onClose: r.retained.onClose}, r.retained.id.Version
	}}, scan, asOf, time.Now().Add(pageTime))
}

func TestScansAndMultiGetsMatchTheEarlierState(t *testing.T) {
	spillCount := 0
	for seed := range uint64(160) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newModelReplica()
		r.commitRandomWrites(random, 1+random.IntN(200))
		if seed >= 80 {
			r.retained = r.copyState()
			r.commitRandomWrites(random, random.IntN(60))
		}
		earlier := r.copyState()
		r.commitRandomWrites(random, random.IntN(300))

		// Each page goes to any of three nodes, and the ledger grows in between.
		var scanners []*Scanner
		for range 3 {
			scanners = append(scanners, r.newScanner(t, ScanLimits{SessionCount: 2, SnapshotCount: random.IntN(2), IndexMemoryBytes: 500 << random.IntN(8), IndexFileBytes: 1 << 20}))
		}
		for _, scan := range []transaction.ScanRange{
			{}, {Prefix: []byte("a/")}, {Prefix: []byte("b/1")}, {Prefix: []byte(transaction.SystemKeyPrefix)}, {Prefix: []byte("c/")}, {},
			{IsReverse: true}, {EndBefore: []byte("b/2")}, {IsReverse: true, Prefix: []byte("a/"), StartAfter: []byte("a/3"), EndBefore: []byte("a/1")}, {IsReverse: true},
		} {
			var actual []transaction.Item
			scan.Limit, scan.MaxBytes = 1<<30, 1<<30
			whole, _ := earlier.ScanItems(scan)
			expected := whole.Items
			for hasMore := true; hasMore; {
				scan.Limit, scan.MaxBytes = 1+random.IntN(20), 1<<random.IntN(13)
				scanner, pageTime := scanners[random.IntN(3)], time.Duration(random.IntN(2))*time.Hour
				page, err := r.readPage(t.Context(), scanner, scan, earlier.id, pageTime)
				require.NoError(t, err)
				require.Equal(t, earlier.id, page.ReadAt)
				require.LessOrEqual(t, len(page.Items), scan.Limit)
				actual, scan.StartAfter, hasMore = append(actual, page.Items...), page.NextStartAfter, page.HasMore
				if pageTime > 0 {
					require.Equal(t, len(actual) < len(expected), hasMore, "seed %d", seed)
					require.False(t, hasMore && len(page.Items) == 0, "seed %d", seed)
				}
				r.commitRandomWrites(random, random.IntN(5))
				if random.IntN(10) == 0 {
					scanner.ExpireSessions(time.Now().Add(time.Hour))
				}
			}
			require.Equal(t, expected, actual, "seed %d, scan %+v", seed, scan)
		}
		spillCount += len(r.files)

		var keys [][]byte
		expected, expectedBytes := []transaction.Item{}, 0
		for range 80 {
			key := []byte(chooseKey(random))
			if keys = append(keys, key); earlier.entries[string(key)].HasValue() {
				entry := earlier.entries[string(key)]
				expected, expectedBytes = append(expected, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID}), expectedBytes+len(key)+len(entry.Value)
			}
		}
		page, err := r.getItems(keys, earlier.id, expectedBytes)
		require.NoError(t, err)
		require.Equal(t, transaction.Page{Items: expected, ReadAt: earlier.id}, page, "seed %d", seed)
		page, err = r.getItems(keys, earlier.id, expectedBytes-1-random.IntN(1+expectedBytes))
		require.NoError(t, err)
		require.True(t, page.HasMore)
	}
	require.Positive(t, spillCount)
}

func TestScanReadsTheLedgerOnceHoweverOftenKeysAreWritten(t *testing.T) {
	const keyCount, writeCount = 100, 20_000
	r := newModelReplica()
	r.commitKeys("key-%03d", keyCount, []byte("old"))
	earlier, scanner := r.copyState(), r.newScanner(t, DefaultScanLimits)
	for range writeCount / 10 {
		r.commitKeys("key-%02d0", 10, []byte("new"))
	}
	scan := transaction.ScanRange{Limit: 30, MaxBytes: 1 << 20}
	page, err := r.readPage(t.Context(), scanner, scan, earlier.id, 0)
	require.NoError(t, err)
	require.Equal(t, transaction.Page{HasMore: true, ReadAt: earlier.id}, page)
	require.LessOrEqual(t, r.recordCount.Load(), int64(ledger.BlockVersions), "a page without time reads one block")

	// The snapshot hides the later writes.
	r.commitKeys("key-%03d", keyCount, nil)
	var actual []transaction.Item
	for ; page.HasMore; scan.StartAfter = page.NextStartAfter {
		page, err = r.readPage(t.Context(), scanner, scan, earlier.id, time.Hour)
		require.NoError(t, err)
		actual = append(actual, page.Items...)
	}
	require.Equal(t, earlier.listItems(""), actual)
	require.EqualValues(t, writeCount+10, r.recordCount.Load())
	scanner.ExpireSessions(time.Now().Add(2 * briefIdleTimeout))
	require.Zero(t, r.snapshotCount)
}

func TestScansOfOnePrincipalKeepTheIndexOfAnother(t *testing.T) {
	const blockCount = 10
	r, limits := newModelReplica(), DefaultScanLimits
	r.commitKeys("gate-%d", 1, []byte("old"))
	limits.SessionCount = 4
	earlier, scanner := r.copyState(), r.newScanner(t, limits)
	for range blockCount * ledger.BlockVersions {
		r.commitKeys("yard-%d", 1, []byte("new"))
	}
	// Each page indexes one block.
	readPage := func(principal, prefix string) transaction.Page {
		replica := Replica{Principal: principal, State: r, OpenSource: r.openSource, OpenSnapshot: func() (Snapshot, error) {
			r.snapshotCount++
			return r.copyState(), nil
		}}
		page, err := scanner.ScanItems(t.Context(), replica, transaction.ScanRange{Prefix: []byte(prefix), Limit: 10, MaxBytes: 1 << 20}, earlier.id, time.Time{})
		require.NoError(t, err)
		return page
	}
	for pageCount := 0; len(readPage("gate", "gate-").Items) == 0; pageCount++ {
		require.Less(t, pageCount, 2*blockCount, "empty pages of principal gate")
		for index := range limits.SessionCount {
			readPage("reports", fmt.Sprintf("yard-%d-%d", pageCount, index))
		}
	}
}

func TestFinishedScansAreEvictedBeforeRunningScans(t *testing.T) {
	limits := DefaultScanLimits
	limits.SessionCount = 4
	scanner := newModelReplica().newScanner(t, limits)
	useSession := func(principal, prefix string, isFinished bool) {
		key := sessionKey{prefix: prefix}
		current, err := scanner.acquireSession(key, nil, principal)
		require.NoError(t, err)
		scanner.releaseSession(current, isFinished)
	}
	useSession("reports", "a", false)
	useSession("reports", "b", false)
	for index := range 2 * limits.SessionCount {
		name := fmt.Sprintf("gate-%d", index)
		useSession(name, name, true)
	}
	require.Contains(t, scanner.sessions, sessionKey{prefix: "a"}, "running scan")
	require.Contains(t, scanner.sessions, sessionKey{prefix: "b"}, "running scan")
}

func TestAbandonedScansAreEvictedBeforeRunningScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultScanLimits
		limits.SessionCount = 16
		scanner := newModelReplica().newScanner(t, limits)
		useSession := func(principal, prefix string) *session {
			time.Sleep(time.Millisecond)
			key := sessionKey{prefix: prefix}
			current, err := scanner.acquireSession(key, nil, principal)
			require.NoError(t, err)
			scanner.releaseSession(current, false)
			return current
		}
		first, second := useSession("reports", "a"), useSession("reports", "b")
		for index := range 2 * limits.SessionCount {
			name := fmt.Sprintf("gate-%d", index)
			useSession(name, name)
			require.Same(t, first, useSession("reports", "a"), "running scan")
			require.Same(t, second, useSession("reports", "b"), "running scan")
		}
	})
}

func TestLongestIdleScanIsEvictedWhileSnapshotsAreScarce(t *testing.T) {
	scanner := newModelReplica().newScanner(t, DefaultScanLimits)
	runningKey, now := sessionKey{prefix: "running"}, time.Now()
	scanner.sessions[runningKey] = &session{usedAt: now, snapshot: emptySnapshot{}, index: undoIndex{budget: &scanner.budget}}
	scanner.sessions[sessionKey{prefix: "idle"}] = &session{usedAt: now.Add(-time.Second), index: undoIndex{budget: &scanner.budget}}
	scanner.snapshotCount, scanner.lacksSnapshot = 1, true
	require.True(t, scanner.evictSessionLocked())
	require.Contains(t, scanner.sessions, runningKey, "running scan")
}

type emptySnapshot struct{ State }

func (emptySnapshot) NarrowRange(transaction.ScanRange) {}

func (emptySnapshot) EstimateMemoryBytes() int64 { return 0 }

func (emptySnapshot) Close() {}

func TestMultiGetOfHotKeysReadsFewRecords(t *testing.T) {
	r := newModelReplica()
	r.commitKeys("key-%d", 10, []byte("old"))
	r.commitKeys("other-%d", 10_000, []byte{})
	earlier := r.copyState()
	for range 2000 {
		r.commitKeys("key-%d", 10, []byte("new"))
	}
	var keys [][]byte
	for _, item := range earlier.listItems("key-") {
		keys = append(keys, item.Key)
	}
	page, err := r.getItems(keys, earlier.id, 1<<20)
	require.NoError(t, err)
	require.Equal(t, earlier.listItems("key-"), page.Items)
	require.Less(t, r.recordCount.Load(), int64(3*ledger.BlockVersions))
}

func TestRetriedGetContinuesItsSearch(t *testing.T) {
	r, getter := newModelReplica(), NewGetter()
	r.commitKeys("key-%d", 1, []byte("old"))
	r.commitKeys("other-%d", 5000, []byte{})
	earlier := r.copyState()
	r.commitKeys("other-%d", 5000, nil)
	for range 100 {
		r.commitKeys("key-%d", 1, []byte("new"))
	}
	attemptGet := func() (transaction.Page, error) {
		readCount := 0
		return getter.GetItems(func() (Source, func()) {
			source, release := r.openSource()
			return func(first, last ledger.Version, visit func([]byte) error) error {
				if readCount++; readCount > 150 {
					return cluster.ErrTimeout
				}
				return source(first, last, visit)
			}, release
		}, r.readEntry, bindFinder(findNoDelete), [][]byte{[]byte("key-0")}, earlier.id, 1<<20)
	}
	_, err := attemptGet()
	require.ErrorIs(t, err, cluster.ErrTimeout)
	page, err := attemptGet()
	require.NoError(t, err)
	require.Equal(t, earlier.listItems("key-"), page.Items)
}

func TestScanFailsWithoutItsTemporaryFile(t *testing.T) {
	r := newModelReplica()
	r.commitKeys("key-%03d", 500, []byte("old"))
	earlier := r.copyState()
	r.commitKeys("key-%03d", 500, nil)
	limits := ScanLimits{SessionCount: 4, IndexMemoryBytes: 4096, IndexFileBytes: 6000}
	scanner := r.newScanner(t, limits)
	scanPrefix := func(prefix string) error {
		page, err := r.readPage(t.Context(), scanner, transaction.ScanRange{Prefix: []byte(prefix), Limit: 1000, MaxBytes: 1 << 20}, earlier.id, time.Hour)
		if err == nil {
			require.Equal(t, earlier.listItems(prefix), page.Items)
		}
		return err
	}
	r.isDiskLow = true
	require.ErrorContains(t, scanPrefix("key"), "the disk is almost full")
	r.isDiskLow = false
	require.NoError(t, scanPrefix("key"))

	_, err := r.files[0].WriteAt([]byte("x"), 3)
	require.NoError(t, err)
	require.ErrorContains(t, scanPrefix("key"), "the block at offset 0 has changed")
	require.NoError(t, scanPrefix("key"))

	require.ErrorContains(t, scanPrefix("key-"), "use all 6000 bytes")
	scanner.ExpireSessions(time.Now().Add(2 * briefIdleTimeout))
	require.NoError(t, scanPrefix("key-"))

	limits.IndexFileBytes = 2000
	scanner = r.newScanner(t, limits)
	require.ErrorIs(t, scanPrefix("key"), cluster.ErrHistoryUnavailable)
	require.NoError(t, scanPrefix("key-1"))
}

func TestScanOfARetainedStateReadsNoLaterRecord(t *testing.T) {
	r := newModelReplica()
	r.commitKeys("key-%03d", 100, []byte("oldest"))
	r.retained = r.copyState()
	r.commitKeys("key-%02d0", 10, []byte("old"))
	earlier, scanner := r.copyState(), r.newScanner(t, DefaultScanLimits)
	r.commitKeys("key-%03d", 1000, []byte("new"))
	page, err := r.readPage(t.Context(), scanner, transaction.ScanRange{Limit: 50, MaxBytes: 1 << 20}, earlier.id, time.Hour)
	require.NoError(t, err)
	require.Equal(t, earlier.listItems("")[:50], page.Items)
	require.EqualValues(t, 10+5, r.recordCount.Load())

	require.Empty(t, scanner.ListLongScans(time.Now(), time.Hour))
	scanner.sessions[sessionKey{asOf: earlier.id.Version}].createdAt = time.Now().Add(-2 * time.Hour)
	require.Equal(t, []ledger.Version{earlier.id.Version}, scanner.ListLongScans(time.Now(), time.Hour))
	require.Empty(t, scanner.ListLongScans(time.Now().Add(2*time.Hour), time.Hour))
}

func TestScanContinuesAfterItsSnapshotWasEnded(t *testing.T) {
	r := newModelReplica()
	r.commitKeys("key-%03d", 100, []byte("old"))
	earlier, scanner := r.copyState(), r.newScanner(t, DefaultScanLimits)
	scan := transaction.ScanRange{Limit: 30, MaxBytes: 1 << 20}
	for index, isInUse := range []bool{false, true, false} {
		r.commitKeys("key-%03d", 100, []byte("new"))
		page, err := r.readPage(t.Context(), scanner, scan, earlier.id, time.Hour)
		require.NoError(t, err)
		require.Equal(t, earlier.listItems("")[30*index:][:30], page.Items)
		scan.StartAfter = page.NextStartAfter
		require.Equal(t, 1, scanner.snapshotCount)
		if key := (sessionKey{asOf: earlier.id.Version}); isInUse {
			current, err := scanner.acquireSession(key, nil, "")
			require.NoError(t, err)
			closeSnapshots(scanner)
			require.Equal(t, 1, scanner.snapshotCount)
			scanner.releaseSession(current, false)
		} else {
			closeSnapshots(scanner)
		}
		require.Zero(t, scanner.snapshotCount)
	}
}

// isKeyInRange is independent of ScanRange.ContainsKey, which the scanner under test calls.
func isKeyInRange(key string, scan transaction.ScanRange) bool {
	lowerBound, upperBound := string(scan.StartAfter), string(scan.EndBefore)
	if scan.IsReverse {
		lowerBound, upperBound = upperBound, lowerBound
	}
	isHidden := len(scan.Prefix) == 0 && transaction.IsSystemKey(key)
	return !isHidden && strings.HasPrefix(key, string(scan.Prefix)) && key > lowerBound && (upperBound == "" || key < upperBound)
}
