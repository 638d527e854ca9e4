package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func findNoDelete([]byte, ledger.Version, ledger.Version) (ledger.Version, error) { return 0, nil }

func bindSource(source Source) SourceFactory {
	return func() (Source, func()) { return source, func() {} }
}

func bindFinder(find DeleteFinder) DeleteFinderFactory {
	return func(func()) DeleteFinder { return find }
}

func TestHistoryAndReadsCrossExpiredDeletes(t *testing.T) {
	const lastVersion = 150
	key := []byte("key")
	for seed := range uint64(40) {
		random, l := rand.New(rand.NewPCG(seed, 0)), &memoryLedger{}
		horizonLag, writePeriod := ledger.Version(random.IntN(20)), 1+random.IntN(30)
		var stored transaction.Entry
		var writes []transaction.Entry
		// candidates holds the deletes, and versions that only have the key's hash.
		var candidates []ledger.Version
		for version := ledger.Version(1); version <= lastVersion; version++ {
			record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version}}
			if random.IntN(writePeriod) == 0 {
				record.Writes = []ledger.Write{{Key: key, Value: key, Delete: random.IntN(2) == 0, PreviousVersion: stored.ID.Version}}
				stored = transaction.Entry{ID: record.ID, Value: key, Deleted: record.Writes[0].Delete}
				if writes = append(writes, stored); stored.Deleted {
					candidates = append(candidates, version)
				}
			} else if random.IntN(40) == 0 {
				candidates = append(candidates, version)
			}
			if stored.Deleted && stored.ID.Version+horizonLag <= version {
				stored = transaction.Entry{}
			}
			l.bodies = append(l.bodies, record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
		}
		findDelete := func(_ []byte, first, last ledger.Version) (ledger.Version, error) {
			if count, _ := slices.BinarySearch(candidates, min(last, lastVersion-horizonLag)+1); count > 0 && candidates[count-1] >= first {
				return candidates[count-1], nil
			}
			return 0, nil
		}
		for maxVersion := ledger.Version(1); maxVersion <= lastVersion; maxVersion++ {
			var expected, actual []ledger.TransactionID
			expectedItems := []transaction.Item{}
			for _, write := range writes {
				if write.ID.Version > maxVersion {
					break
				}
				if expected, expectedItems = slices.Insert(expected, 0, write.ID), expectedItems[:0]; !write.Deleted {
					expectedItems = append(expectedItems, transaction.Item{Key: key, Value: key, ID: write.ID})
				}
			}
			query := Query{Key: key, LatestVersion: stored.ID.Version, MaxVersion: maxVersion}
			require.NoError(t, NewGetter().VisitWrites(bindSource(l.visitBodies), bindFinder(findDelete), query, func(record *ledger.Record, _ *ledger.Write, isOldest bool) bool {
				actual = append(actual, record.ID)
				return !isOldest
			}))
			require.Equal(t, expected, actual, "seed %d, version %d", seed, maxVersion)
			page, err := NewGetter().GetItems(func() (Source, func()) { return (&memoryLedger{bodies: l.bodies}).visitBodies, func() {} },
				func(read []byte) (transaction.Entry, error) {
					return map[string]transaction.Entry{string(key): stored}[string(read)], nil
				}, bindFinder(findDelete), [][]byte{key}, ledger.TransactionID{Term: 2, Version: maxVersion}, 1<<20)
			require.NoError(t, err)
			require.Equal(t, expectedItems, page.Items, "seed %d, version %d", seed, maxVersion)
		}
	}
}

func TestNoWriteIsTheOldestWhileTheIndexIsUnavailable(t *testing.T) {
	l, visitCount := newMemoryLedger(3, func(ledger.Version) []string { return []string{"key"} }), 0
	err := NewGetter().VisitWrites(bindSource(l.visitBodies), bindFinder(func([]byte, ledger.Version, ledger.Version) (ledger.Version, error) {
		return 0, cluster.ErrIndexUnavailable
	}),
		Query{Key: []byte("key"), LatestVersion: 3, MaxVersion: 3}, func(_ *ledger.Record, _ *ledger.Write, isOldest bool) bool {
			require.False(t, isOldest)
			visitCount++
			return true
		})
	require.ErrorIs(t, err, cluster.ErrIndexUnavailable)
	require.Equal(t, 3, visitCount)
}

// The source overwrites its buffer when it is released, as another reader of the pool would.
func TestFirstWriteIsReadAgainOnlyAfterItsSourceWasReleased(t *testing.T) {
	for releasesSource, expectedReadCount := range map[bool]int{false: 1, true: 2} {
		l := newMemoryLedger(1, func(ledger.Version) []string { return []string{"key"} })
		var buffer []byte
		openSource := func() (Source, func()) {
			return func(first, last ledger.Version, visit func([]byte) error) error {
				return l.visitBodies(first, last, func(body []byte) error {
					buffer = slices.Clone(body)
					return visit(buffer)
				})
			}, func() { clear(buffer) }
		}
		newFinder := func(releaseSource func()) DeleteFinder {
			return func([]byte, ledger.Version, ledger.Version) (ledger.Version, error) {
				if releasesSource {
					releaseSource()
				}
				return 0, nil
			}
		}
		var keys []string
		require.NoError(t, NewGetter().VisitWrites(openSource, newFinder, Query{Key: []byte("key"), LatestVersion: 1, MaxVersion: 1}, func(_ *ledger.Record, write *ledger.Write, _ bool) bool {
			keys = append(keys, string(write.Key))
			return true
		}))
		require.Equal(t, []string{"key"}, keys, "releases_source=%t", releasesSource)
		require.Equal(t, expectedReadCount, l.readCount, "releases_source=%t", releasesSource)
	}
}
