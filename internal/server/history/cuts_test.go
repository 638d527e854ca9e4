package history

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// expiringLedger leads two real stores whose flushes and compactions differ. Its model knows no buckets and drops nothing.
type expiringLedger struct {
	t      *testing.T
	random *rand.Rand
	stores []*store.Store
	now    ledger.Timestamp
	// records and states are indexed by version.
	records []ledger.Record
	states  []map[string]transaction.Item
	// droppedLinkCount counts the writes that have no link to an expired put.
	droppedLinkCount int
}

func newExpiringLedger(t *testing.T, seed uint64) *expiringLedger {
	genesis := &ledger.Genesis{FormatVersion: int(ledger.ClusterVersion3), LedgerID: strings.Repeat("ab", 16), CreatedAt: 1, SnapshotInterval: math.MaxInt32}
	l := &expiringLedger{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1, records: []ledger.Record{{}, {Kind: ledger.KindGenesis, ID: ledger.GenesisID}}, states: []map[string]transaction.Item{{}, {}}}
	for _, flushBytes := range []int{600, 5000} {
		opened, err := store.Open(store.Options{
			FS: vfs.NewMem(), DataDirectory: "/data", Genesis: genesis, FlushBytes: flushBytes, Deterministic: true, Shape: engine.Shape{RunsPerTier: 3, StepBytes: 1 << 10, BottomRatio: 1},
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		l.stores = append(l.stores, opened)
	}
	return l
}

func (l *expiringLedger) getLastVersion() ledger.Version {
	return ledger.Version(len(l.records) - 1)
}

func (l *expiringLedger) applyBatch(batch *transaction.Batch) {
	for _, applied := range l.stores {
		flush, err := applied.ApplyEntry(cluster.LogPosition{Term: 1, Index: applied.GetPosition().Log.Index + 1}, batch)
		if require.NoError(l.t, err); flush != nil {
			require.NoError(l.t, applied.WriteFlush(flush, ledger.Hash{}))
		}
	}
}

// commitWrite links write as a leader does, to the entry of either store.
func (l *expiringLedger) commitWrite(write ledger.Write) {
	id, state := ledger.TransactionID{Term: 1, Version: l.getLastVersion() + 1}, maps.Clone(l.states[l.getLastVersion()])
	previous, err := l.stores[l.random.IntN(2)].GetEntry(write.Key)
	require.NoError(l.t, err)
	if expected, exists := state[string(write.Key)]; exists || previous.HasValue() {
		require.Equal(l.t, expected.ID, previous.ID, "key %q", write.Key)
		write.Replaces, write.ReplacedHash = true, ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
	}
	write.PreviousVersion, write.Expires = previous.ID.Version, l.stores[0].GetPosition().Expiry.Retention.IsExpiring(&write, id.Version)
	if versions := l.listWrites(string(write.Key), id.Version); len(versions) > 0 && previous.ID.IsZero() && l.records[versions[0]].Writes[0].Expires {
		l.droppedLinkCount++
	}
	if state[string(write.Key)] = (transaction.Item{Key: write.Key, Value: write.Value, ID: id}); write.Delete {
		delete(state, string(write.Key))
	}
	if change, err := ledger.DecodeCutChange(write.Value, id.Version); err == nil {
		maps.DeleteFunc(state, func(key string, item transaction.Item) bool {
			return slices.ContainsFunc(change.Cuts, func(cut ledger.Cut) bool { return strings.HasPrefix(key, cut.Prefix) && item.ID.Version <= cut.Through })
		})
	}
	record := ledger.Record{Kind: ledger.KindTransaction, ID: id, Time: l.now, Writes: []ledger.Write{write}}
	l.records, l.states = append(l.records, record), append(l.states, state)
	l.applyBatch(&transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 1, FirstVersion: id.Version, Time: l.now, RecordCount: 1}, Frames: record.AppendFrame(nil)})
}

func (l *expiringLedger) drawKey() []byte {
	return fmt.Appendf(nil, "%s%d", []string{"e/a/", "e/a/", "e/b/", "f/", "k/"}[l.random.IntN(5)], l.random.IntN(1+l.random.IntN(30)))
}

// commitNextRecord lets policies of nested prefixes follow each other, and deletes each backlog.
func (l *expiringLedger) commitNextRecord() {
	l.now += ledger.Timestamp(l.random.IntN(40_000))
	state := l.stores[0].GetPosition().Expiry.Retention
	if state.GetNextCutTime() <= l.now {
		l.commitWrite(state.BuildCutWrite(l.now))
		return
	}
	for index, policy := range state.GetPolicies() {
		if !policy.HasBacklog || l.random.IntN(2) == 0 {
			continue
		}
		for _, item := range l.listItems(transaction.ScanRange{Prefix: []byte(policy.Prefix)}, l.getLastVersion()) {
			if item.ID.Version <= policy.Since {
				l.commitWrite(ledger.Write{Key: item.Key, Delete: true})
				return
			}
		}
		settings := state.GetSettings()
		settings.Policies[index].HasBacklog = false
		l.commitWrite(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
		return
	}
	switch draw := l.random.IntN(300); {
	case draw == 0 || l.getLastVersion() == 60:
		var settings ledger.RetentionSettings
		for _, prefix := range [][]string{{"e/", "f/"}, {"e/a/"}, {"e/"}}[l.random.IntN(3)] {
			settings.Policies = append(settings.Policies, ledger.RetentionPolicy{Prefix: prefix, Seconds: 1 + l.random.Int64N(2), HasBacklog: true})
		}
		l.commitWrite(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
	case draw < 6:
		l.commitWrite(ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: fmt.Appendf(nil, `{"horizon":%d}`, l.getLastVersion())})
	case draw < 30:
		l.commitWrite(ledger.Write{Key: l.drawKey(), Delete: true})
	case draw < 32:
		l.commitWrite(ledger.Write{Key: l.drawKey(), Value: make([]byte, transaction.MaxSmallValueBytes+1)})
	default:
		l.commitWrite(ledger.Write{Key: l.drawKey(), Value: fmt.Appendf(nil, "v%d", len(l.records))})
	}
}

func (l *expiringLedger) listItems(scan transaction.ScanRange, asOf ledger.Version) (items []transaction.Item) {
	for _, item := range l.states[asOf] {
		if scan.ContainsKey(item.Key) {
			items = append(items, item)
		}
	}
	slices.SortFunc(items, func(left, right transaction.Item) int { return scan.CompareKeys(left.Key, right.Key) })
	return items
}

// listWrites returns the versions below end that write key, newest first.
func (l *expiringLedger) listWrites(key string, end ledger.Version) (versions []ledger.Version) {
	for version := end - 1; version > ledger.GenesisID.Version; version-- {
		if string(l.records[version].Writes[0].Key) == key {
			versions = append(versions, version)
		}
	}
	return versions
}

func (l *expiringLedger) openSource() (Source, func()) {
	return func(first, last ledger.Version, visit func([]byte) error) (err error) {
		for version := first; version <= last && err == nil; version++ {
			err = visit(l.records[version].AppendFrame(nil)[ledger.FrameHeaderBytes:])
		}
		return err
	}, func() {}
}

func (l *expiringLedger) newFinder(func()) DeleteFinder {
	return func(key []byte, first, last ledger.Version) (ledger.Version, error) {
		for _, version := range l.listWrites(string(key), min(last, l.stores[0].GetPosition().Expiry.Horizon)+1) {
			if version >= first && l.records[version].Writes[0].IsIndexed() {
				return version, nil
			}
		}
		return 0, nil
	}
}

func (l *expiringLedger) drawEarlierID() ledger.TransactionID {
	age := l.random.IntN(min(int(l.getLastVersion()), []int{3, 30, 200, 2000}[l.random.IntN(4)]))
	return ledger.TransactionID{Term: 1, Version: l.getLastVersion() - ledger.Version(age)}
}

func (l *expiringLedger) requireItems(expected, actual []transaction.Item, description string) {
	l.t.Helper()
	format := func(items []transaction.Item) (lines []string) {
		for _, item := range items {
			lines = append(lines, fmt.Sprintf("%s@%s=%.8q/%d", item.Key, item.ID, item.Value, len(item.Value)))
		}
		return lines
	}
	require.Equal(l.t, format(expected), format(actual), "%s, at version %d", description, l.getLastVersion())
}

func (l *expiringLedger) checkKeyReads(read *store.Store) {
	key, asOf, last := l.drawKey(), l.drawEarlierID(), l.getLastVersion()
	listKey := func(version ledger.Version) []transaction.Item {
		return l.listItems(transaction.ScanRange{Prefix: key, EndBefore: slices.Concat(key, []byte{0})}, version)
	}
	page, err := read.GetItems([][]byte{key}, math.MaxInt)
	require.NoError(l.t, err)
	l.requireItems(listKey(last), page.Items, "get")
	page, err = NewGetter().GetItems(l.openSource, read.GetEntry, l.newFinder, [][]byte{key}, asOf, math.MaxInt32)
	require.NoError(l.t, err)
	l.requireItems(listKey(asOf.Version), page.Items, fmt.Sprintf("get %q as of %s", key, asOf))

	latest, omittedBytes, err := read.GetSmallEntry(key, nil)
	require.NoError(l.t, err)
	require.True(l.t, latest.HasValue() || omittedBytes == 0)
	var versions []ledger.Version
	require.NoError(l.t, NewGetter().VisitWrites(l.openSource, l.newFinder, Query{Key: key, LatestVersion: latest.ID.Version, MaxVersion: asOf.Version}, func(record *ledger.Record, _ *ledger.Write, _ bool) bool {
		versions = append(versions, record.ID.Version)
		return true
	}))
	require.Equal(l.t, l.listWrites(string(key), asOf.Version+1), versions, "the history of %q through %s", key, asOf)
}

func (l *expiringLedger) checkCurrentScans(read *store.Store, scan transaction.ScanRange) {
	scan.Limit = math.MaxInt
	page, err := read.ScanItems(scan)
	require.NoError(l.t, err)
	l.requireItems(l.listItems(scan, l.getLastVersion()), page.Items, "scan")
	for _, keyLimit := range []int{1000, 2000} {
		keys, _, err := read.ScanKeys("e/", "e/", keyLimit)
		require.NoError(l.t, err)
		require.Len(l.t, keys, len(l.listItems(transaction.ScanRange{Prefix: []byte("e/")}, l.getLastVersion())))
	}
}

// checkEarlierScan commits records between the pages. earlier, unless nil, is a snapshot from before asOf.
func (l *expiringLedger) checkEarlierScan(read *store.Store, scan transaction.ScanRange, asOf ledger.TransactionID, earlier *store.ReadSnapshot) {
	limits := ScanLimits{SessionCount: 1, SnapshotCount: l.random.IntN(2), IndexMemoryBytes: []int64{300, 1 << 20}[l.random.IntN(2)], IndexFileBytes: 1 << 30}
	replica := Replica{
		State: read, OpenSource: l.openSource, OpenSnapshot: func() (Snapshot, error) { return read.OpenReadSnapshot() },
		GetCuts: func() (ledger.Cuts, error) {
			return NewGetter().GetCuts(l.openSource, read.GetEntry, l.newFinder, string(scan.Prefix), asOf.Version)
		},
	}
	if earlier != nil {
		limits.SnapshotCount, replica.OpenEarlierState = 1, func() (Snapshot, ledger.Version) { return earlier, earlier.GetVersion() }
	}
	scanner := NewScanner(ScannerOptions{Limits: limits, IsDiskLow: func() bool { return false }, CreateFile: func() (TemporaryFile, error) { return os.CreateTemp(l.t.TempDir(), "") }})
	defer scanner.Close()
	expected, items := l.listItems(scan, asOf.Version), []transaction.Item(nil)
	releasedAt, pageCount := time.Now(), 0
	for hasMore := true; hasMore; {
		page, err := scanner.ScanItems(l.t.Context(), replica, scan, asOf, time.Now().Add(time.Hour))
		require.NoError(l.t, err)
		require.False(l.t, page.HasMore && bytes.Equal(page.NextStartAfter, scan.StartAfter), "the page made no progress")
		items, hasMore, scan.StartAfter = append(items, page.Items...), page.HasMore, page.NextStartAfter
		// This narrows the snapshot. Half of the scans without an earlier one also lose it after every third page.
		if pageCount++; earlier != nil || asOf.Version%2 == 0 || pageCount%3 != 0 {
			releasedAt = releasedAt.Add(narrowingInterval)
		}
		if asOf.Version%3 != 0 { // A third of the scans keep their whole snapshot.
			scanner.ReleaseSnapshots(releasedAt)
		}
		for range l.random.IntN(8) {
			l.commitNextRecord()
		}
	}
	l.requireItems(expected, items, fmt.Sprintf("scan of %q as of %s with %+v", scan.Prefix, asOf, limits))
}

// checkStates compares the rows of each store with its digest, and with those of the other.
func (l *expiringLedger) checkStates() {
	l.applyBatch(&transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 1, FirstVersion: l.getLastVersion() + 1, Time: l.now, RequestsFlush: true}})
	for _, verified := range l.stores {
		require.NoError(l.t, verified.VerifyDigest(nil))
		require.EqualValues(l.t, len(l.states[l.getLastVersion()]), verified.GetPosition().KeyCount)
	}
	require.Equal(l.t, l.stores[0].GetScrubbedState(), l.stores[1].GetScrubbedState())
}

func TestReadsAcrossCutsEqualTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newExpiringLedger(t, seed)
			for l.getLastVersion() < 2500 {
				read := l.stores[l.random.IntN(2)]
				scan := transaction.ScanRange{Prefix: []byte([]string{"", "e/", "e/a/", "e/a/1"}[l.random.IntN(4)]), IsReverse: l.random.IntN(3) == 0, Limit: 1 + l.random.IntN(20), MaxBytes: 1 << 20}
				var earlier *store.ReadSnapshot
				recordCount := l.random.IntN(30)
				if l.random.IntN(4) == 0 {
					var err error
					earlier, err = read.OpenReadSnapshot()
					require.NoError(t, err)
					// Some of the puts after the snapshot expire too.
					recordCount = l.random.IntN(200)
				}
				for range recordCount {
					l.commitNextRecord()
					l.checkKeyReads(read)
				}
				l.checkCurrentScans(read, scan)
				asOf := l.drawEarlierID()
				if earlier != nil {
					asOf.Version = max(asOf.Version, earlier.GetVersion())
				}
				if l.checkEarlierScan(read, scan, asOf, earlier); l.random.IntN(4) == 0 {
					l.checkStates()
				}
			}
			require.NotZero(t, l.droppedLinkCount)
		})
	}
}
