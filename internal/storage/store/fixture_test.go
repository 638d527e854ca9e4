package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

const (
	testKeyCount    = 24
	testClientCount = 6
	snapshotsPath   = "/data/snapshots"
)

// testClusterVersion changes only while no parallel test runs.
var testClusterVersion = ledger.MaxClusterVersion

func newTestOptions(fs vfs.FS) Options {
	return Options{
		FS: fs, DataDirectory: "/data", FlushBytes: 1500, Deterministic: true, Shape: engine.Shape{RunsPerTier: 3, StepBytes: 2 << 10, BottomRatio: 1},
		Genesis:       &ledger.Genesis{FormatVersion: int(testClusterVersion), LedgerID: strings.Repeat("ab", 16), CreatedAt: 1000, SnapshotInterval: 10},
		RequestLimits: requesttable.Limits{IdleTimeout: time.Hour, MaxActiveClients: 3, MaxOutcomes: 1000},
	}
}

func openTestStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func formatKey(index int) []byte    { return fmt.Appendf(nil, "%c\xff%d", 'a'+index%3, index) }
func formatClient(index int) []byte { return fmt.Appendf(nil, "client-%d", index) }

// modelState is the expected state after one log entry.
type modelState struct {
	position Position
	batch    *transaction.Batch
	entries  map[string]transaction.Entry
	terms    []ledger.Term // by version
	// decisions holds each client's last decision, which must never expire.
	decisions map[string]transaction.Decision
}

// history holds the state after each log entry, by log index.
type history []modelState

func generateHistory(seed uint64, entryCount int) history {
	random, genesis := rand.New(rand.NewPCG(seed, 0)), newTestOptions(nil).Genesis
	states := history{{}, {
		position: newGenesisMetadata(genesis).Position, terms: []ledger.Term{0, 1},
		entries: map[string]transaction.Entry{}, decisions: map[string]transaction.Decision{},
	}}
	for range entryCount {
		state := states[len(states)-1]
		state.entries, state.decisions, state.batch = maps.Clone(state.entries), maps.Clone(state.decisions), nil
		state.position.Log.Index++
		if random.IntN(8) == 0 {
			state.position.Log.Term++
		} else {
			state.addBatch(random, genesis)
		}
		states = append(states, state)
	}
	return states
}

func (m *modelState) addBatch(random *rand.Rand, genesis *ledger.Genesis) {
	position := &m.position
	position.Time += ledger.Timestamp(random.IntN(3))
	m.batch = &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: position.Log.Term, FirstVersion: position.LastID.Version + 1, Time: position.Time}}
	for range random.IntN(5) {
		record := ledger.Record{ID: ledger.TransactionID{Term: position.Log.Term, Version: position.LastID.Version + 1}, Time: position.Time}
		switch {
		case genesis.IsSnapshotVersion(record.ID.Version):
			record.Kind, record.Payload = ledger.KindSnapshot, position.Digest[:]
		case random.IntN(10) == 0:
			record.Kind, record.Payload = ledger.KindCheckpoint, []byte(record.ID.String())
			position.CheckpointNote = record.Payload
		default:
			m.addWrites(random, &record)
			m.addDecision(random, transaction.Outcome{ID: record.ID})
		}
		m.batch.Frames = record.AppendFrame(m.batch.Frames)
		m.batch.RecordCount++
		position.LastID, m.terms = record.ID, append(m.terms, record.ID.Term)
		if record.Kind == ledger.KindSnapshot {
			break
		}
	}
	if random.IntN(2) == 0 {
		m.addDecision(random, transaction.Outcome{ConditionIndex: 7})
	}
}

func (m *modelState) addWrites(random *rand.Rand, record *ledger.Record) {
	record.Kind = ledger.KindTransaction
	for _, index := range random.Perm(testKeyCount)[:1+random.IntN(3)] {
		write := ledger.Write{Key: formatKey(index), Delete: random.IntN(4) == 0}
		if !write.Delete {
			write.Value = []byte(strings.Repeat(record.ID.String(), random.IntN(4)))
		} else if m.position.ClusterVersion >= ledger.ClusterVersion2 {
			m.position.Expiry.DeleteCount++
		}
		if previous := m.entries[string(write.Key)]; previous.HasValue() {
			write.Replaces, write.ReplacedHash = true, ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
		}
		record.Writes = append(record.Writes, write)
		m.entries[string(write.Key)] = transaction.Entry{ID: record.ID, Value: write.Value, Deleted: write.Delete}
	}
	items := m.listItems("", "")
	m.position.Digest, m.position.KeyCount, m.position.LastTransaction = ledger.StateDigest{}, uint64(len(items)), record.ID.Version
	for _, item := range items {
		m.position.Digest.AddHash(ledger.HashEntry(item.Key, item.ID.Version, item.Value))
	}
}

func (m *modelState) addDecision(random *rand.Rand, outcome transaction.Outcome) {
	client := formatClient(random.IntN(testClientCount))
	outcome.Fingerprint = transaction.Fingerprint(random.Uint64())
	decision := transaction.Decision{Client: client, Number: m.decisions[string(client)].Number + 1, Outcome: outcome}
	m.decisions[string(client)], m.batch.Decisions = decision, append(m.batch.Decisions, decision)
}

func (m *modelState) listItems(prefix, startAfter string) (items []transaction.Item) {
	for _, key := range slices.Sorted(maps.Keys(m.entries)) {
		if entry := m.entries[key]; entry.HasValue() && strings.HasPrefix(key, prefix) && key > startAfter {
			items = append(items, transaction.Item{Key: []byte(key), Value: entry.Value, ID: entry.ID})
		}
	}
	return items
}

func (h history) getLastIndex() cluster.LogIndex { return cluster.LogIndex(len(h) - 1) }

func writeTestFlush(store *Store, flush *Flush) error {
	return store.WriteFlush(flush, ledger.Hash{byte(flush.GetPosition().LastID.Version)})
}

// applyThrough applies entries through lastIndex and writes each flush at once.
func (h history) applyThrough(t testing.TB, store *Store, lastIndex cluster.LogIndex) {
	t.Helper()
	for _, state := range h[store.GetPosition().Log.Index+1 : lastIndex+1] {
		flush, err := store.ApplyEntry(state.position.Log, state.batch)
		require.NoError(t, err)
		if flush != nil {
			require.NoError(t, writeTestFlush(store, flush))
		}
	}
}

func listAllKeys() (keys [][]byte) {
	for index := range testKeyCount {
		keys = append(keys, formatKey(index))
	}
	slices.SortFunc(keys, slices.Compare)
	return keys
}

// requireState compares every kind of read with the model at the store's position.
func (h history) requireState(t testing.TB, store *Store) {
	t.Helper()
	expected := h[store.GetPosition().Log.Index]
	require.Equal(t, expected.position, store.GetPosition())
	for _, key := range listAllKeys() {
		entry, err := store.GetEntry(key)
		require.NoError(t, err)
		require.Equal(t, expected.entries[string(key)], entry, "key %q", key)
	}
	page, err := store.GetItems(listAllKeys(), 1<<20)
	require.NoError(t, err)
	require.Equal(t, transaction.Page{Items: expected.listItems("", ""), ReadAt: expected.position.LastID}, page)
	for _, scan := range []transaction.ScanRange{{Limit: 100}, {Prefix: []byte("b\xff"), Limit: 3}, {StartAfter: formatKey(7), Limit: 9}} {
		scan.MaxBytes = 1 << 20
		items := expected.listItems(string(scan.Prefix), string(scan.StartAfter))
		page, err := store.ScanItems(scan)
		require.NoError(t, err)
		require.Equal(t, transaction.Page{Items: items[:min(scan.Limit, len(items))], HasMore: len(items) > scan.Limit, ReadAt: expected.position.LastID}, page)
	}
	expected.requireRandomScans(t, store)
	for _, decision := range expected.decisions {
		state, outcome, err := store.GetOutcome(decision.Client, decision.Number)
		require.NoError(t, err)
		require.Equal(t, transaction.RequestDecided, state)
		require.Equal(t, decision.Outcome, outcome)
		state, _, err = store.GetOutcome(decision.Client, 1)
		require.NoError(t, err)
		require.NotEqual(t, transaction.RequestNew, state)
	}
}

// readFiles returns the content of the files in directory whose names end with suffix.
func readFiles(t testing.TB, fs vfs.FS, directory, suffix string) map[string]string {
	t.Helper()
	names, err := fs.List(directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			contents[name] = string(readFile(t, fs, fs.PathJoin(directory, name)))
		}
	}
	return contents
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}
