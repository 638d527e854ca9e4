package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// memoryLedger counts its reads.
type memoryLedger struct {
	bodies    [][]byte
	versions  map[string][]ledger.Version // of each key's writes, ascending
	readCount int
}

func newMemoryLedger(recordCount int, chooseKeys func(ledger.Version) []string) *memoryLedger {
	l := &memoryLedger{versions: map[string][]ledger.Version{}}
	for version := ledger.Version(1); int(version) <= recordCount; version++ {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version}}
		for _, key := range chooseKeys(version) {
			record.Writes = append(record.Writes, ledger.Write{Key: []byte(key), Delete: version%5 == 0, PreviousVersion: l.getLatestVersion(key)})
			l.versions[key] = append(l.versions[key], version)
		}
		l.bodies = append(l.bodies, record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	return l
}

func (l *memoryLedger) getLatestVersion(key string) ledger.Version {
	if versions := l.versions[key]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return 0
}

func (l *memoryLedger) visitBodies(first, last ledger.Version, visit func([]byte) error) error {
	l.readCount++
	for _, body := range l.bodies[first-1 : last] {
		if err := visit(body); err != nil {
			return err
		}
	}
	return nil
}

func (l *memoryLedger) readPage(t *testing.T, key string, maxVersion ledger.Version, limit int) (versions []ledger.Version) {
	t.Helper()
	query := Query{Key: []byte(key), LatestVersion: l.getLatestVersion(key), MaxVersion: maxVersion}
	require.NoError(t, NewGetter().VisitWrites(bindSource(l.visitBodies), bindFinder(findNoDelete), query, func(record *ledger.Record, write *ledger.Write, _ bool) bool {
		require.Equal(t, key, string(write.Key))
		versions = append(versions, record.ID.Version)
		return len(versions) < limit
	}))
	return versions
}

func TestWritesAtEveryVersion(t *testing.T) {
	const recordCount = 1000
	random := rand.New(rand.NewPCG(1, 2))
	l := newMemoryLedger(recordCount, func(version ledger.Version) (keys []string) {
		for _, period := range []int{1, 3, 40, 300} {
			if random.IntN(period) == 0 {
				keys = append(keys, fmt.Sprint("every-", period))
			}
		}
		if version > 700 {
			keys = append(keys, "late")
		}
		return keys
	})
	for _, key := range []string{"every-1", "every-3", "every-40", "every-300", "late", "never"} {
		for maxVersion := ledger.Version(0); maxVersion <= recordCount; maxVersion++ {
			var expected []ledger.Version
			for _, version := range slices.Backward(l.versions[key]) {
				if version <= maxVersion && len(expected) < 3 {
					expected = append(expected, version)
				}
			}
			require.Equal(t, expected, l.readPage(t, key, maxVersion, 3), "key %s at version %d", key, maxVersion)
		}
	}
}

func TestReadCountFollowsTheResult(t *testing.T) {
	const recordCount, pageSize = 50_000, 100
	l := newMemoryLedger(recordCount, func(version ledger.Version) []string {
		if version%10_000 == 7 {
			return []string{"rare"}
		}
		return []string{fmt.Sprint("frequent-", version%2)}
	})
	entryCount, pageCount := 0, 0
	for page := l.readPage(t, "frequent-0", recordCount, pageSize); len(page) > 0; pageCount++ {
		entryCount += len(page)
		page = l.readPage(t, "frequent-0", page[len(page)-1]-1, pageSize)
	}
	require.Equal(t, recordCount/2, entryCount)
	require.Equal(t, entryCount+pageCount, l.readCount, "each page after the first costs one extra read")

	for _, key := range []string{"frequent-0", "rare"} {
		l.readCount = 0
		require.Len(t, l.readPage(t, key, 5000, 1), 1)
		require.LessOrEqual(t, l.readCount, 10, "reading %s as of an old version", key)
	}
}

func TestErrorsEndTheSearch(t *testing.T) {
	l := newMemoryLedger(10, func(version ledger.Version) []string { return []string{fmt.Sprint(version % 2)} })
	acceptAll := func(*ledger.Record, *ledger.Write, bool) bool { return true }
	require.ErrorIs(t, NewGetter().VisitWrites(bindSource(l.visitBodies), bindFinder(findNoDelete), Query{Key: []byte("0"), LatestVersion: 9, MaxVersion: 10}, acceptAll), ledger.ErrCorrupt)

	expire := func(ledger.Version, ledger.Version, func([]byte) error) error { return cluster.ErrTimeout }
	require.ErrorIs(t, NewGetter().VisitWrites(bindSource(expire), bindFinder(findNoDelete), Query{Key: []byte("0"), LatestVersion: 10, MaxVersion: 3}, acceptAll), cluster.ErrTimeout)
}

func TestRetriedHistoryContinuesItsSearch(t *testing.T) {
	l, getter := newMemoryLedger(10_100, func(version ledger.Version) []string {
		if version == 1 || version > 10_000 {
			return []string{"key"}
		}
		return nil
	}), NewGetter()
	var versions []ledger.Version
	attemptHistory := func() error {
		l.readCount = 0
		return getter.VisitWrites(bindSource(func(first, last ledger.Version, visit func([]byte) error) error {
			if l.readCount >= 150 {
				return cluster.ErrTimeout
			}
			return l.visitBodies(first, last, visit)
		}), bindFinder(findNoDelete), Query{Key: []byte("key"), LatestVersion: 10_100, MaxVersion: 5000}, func(record *ledger.Record, _ *ledger.Write, _ bool) bool {
			versions = append(versions, record.ID.Version)
			return true
		})
	}
	require.ErrorIs(t, attemptHistory(), cluster.ErrTimeout)
	require.NoError(t, attemptHistory())
	require.Equal(t, []ledger.Version{1}, versions)
}
