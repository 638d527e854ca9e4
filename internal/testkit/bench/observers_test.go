package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// newObservedRecords returns versions 1 to 4, which write a/1, b/1, a/1 and a/2.
func newObservedRecords() ([]ledger.Record, RecordSource) {
	var records []ledger.Record
	for index, key := range []string{"a/1", "b/1", "a/1", "a/2"} {
		id := ledger.TransactionID{Term: 2, Version: ledger.Version(index + 1)}
		records = append(records, ledger.Record{Kind: ledger.KindTransaction, ID: id, Writes: []ledger.Write{{Key: []byte(key), Value: []byte("v")}}})
	}
	return records, func(visit func(*ledger.Record) error) (err error) {
		for index := 0; index < len(records) && err == nil; index++ {
			err = visit(&records[index])
		}
		return err
	}
}

func digestVersions(records []ledger.Record, value string, versions ...int) (digest eventDigest) {
	for _, version := range versions {
		record := &records[version-1]
		digest.addEvent(getProvenance(record), client.Write{Key: string(record.Writes[0].Key), Value: []byte(value)})
	}
	return digest
}

func TestWatcherCheckFindsEachWrongSequence(t *testing.T) {
	records, source := newObservedRecords()
	checkReceived := func(position uint64, value string, versions ...int) error {
		w := &watcher{WatcherOptions: WatcherOptions{Prefix: "a/", After: records[0].ID}, received: digestVersions(records, value, versions...)}
		w.position.Store(position)
		return (&Watchers{watchers: []*watcher{w}}).CheckEvents(source)
	}
	require.NoError(t, checkReceived(4, "v", 3, 4))
	require.NoError(t, checkReceived(3, "v", 3))
	for _, versions := range [][]int{{4}, {3}, {4, 3}, {3, 3, 4}, {2, 3, 4}, {1, 3, 4}} {
		require.ErrorIs(t, checkReceived(4, "v", versions...), ErrCheckFailed, "versions %v", versions)
	}
	require.ErrorIs(t, checkReceived(4, "other", 3, 4), ErrCheckFailed)
	require.ErrorIs(t, checkReceived(5, "v", 3, 4), ErrCheckFailed)
}

func TestHistoryCheckFindsEachWrongPage(t *testing.T) {
	records, source := newObservedRecords()
	checkPage := func(readAt ledger.Version, hasMore bool, versions ...int) error {
		return checkHistoryAnswers([]historyAnswer{{key: "a/1", readAt: readAt, hasMore: hasMore, entries: digestVersions(records, "v", versions...)}}, source)
	}
	require.NoError(t, checkPage(4, false, 1, 3))
	require.NoError(t, checkPage(2, false, 1))
	require.NoError(t, checkPage(4, true, 3))
	for _, err := range []error{checkPage(4, true), checkPage(4, true, 1), checkPage(4, false, 3), checkPage(2, false, 1, 3), checkPage(4, true, 1, 3), checkPage(5, false, 1, 3)} {
		require.ErrorIs(t, err, ErrCheckFailed)
	}
}
