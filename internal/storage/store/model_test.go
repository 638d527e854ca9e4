package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/crashfs"
	"hubbard.example/ledgerkv/ledger"
)

func TestFlushTimingAndRestartsChangeNoReadOrFile(t *testing.T) {
	for seed := range uint64(2) {
		states, random := generateHistory(seed, 200), rand.New(rand.NewPCG(seed, 1))
		referenceFS, fs := vfs.NewMem(), vfs.NewMem()
		states.applyThrough(t, openTestStore(t, newTestOptions(referenceFS)), states.getLastIndex())

		store := openTestStore(t, newTestOptions(fs))
		var pending []*Flush
		for store.GetPosition().Log.Index < states.getLastIndex() || len(pending) > 0 {
			switch action, index := random.IntN(40), store.GetPosition().Log.Index; {
			case action == 0:
				require.NoError(t, store.Close())
				store, pending = openTestStore(t, newTestOptions(fs)), nil
			case action < 10 && len(pending) > 0:
				require.NoError(t, writeTestFlush(store, pending[0]))
				pending = pending[1:]
			case index < states.getLastIndex():
				flush, err := store.ApplyEntry(states[index+1].position.Log, states[index+1].batch)
				require.NoError(t, err)
				if flush != nil {
					pending = append(pending, flush)
				}
			}
			states.requireState(t, store)
		}
		// A delta holds the request table pages too.
		for _, suffix := range []string{".manifest", ".delta"} {
			expected := readFiles(t, referenceFS, snapshotsPath, suffix)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, readFiles(t, fs, snapshotsPath, suffix))
		}
	}
}

// crashRecorder clones a file system, as a power loss leaves it, before each write.
type crashRecorder struct {
	memory    *vfs.MemFS
	isEnabled atomic.Bool
	mutex     sync.Mutex
	random    *rand.Rand
	clones    []*vfs.MemFS
}

func newCrashRecorder(unguarded *vfs.MemFS) (*crashRecorder, vfs.FS) {
	memory := &crashfs.FS{MemFS: unguarded}
	recorder := &crashRecorder{memory: unguarded, random: rand.New(rand.NewPCG(1, 1))}
	return recorder, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && recorder.isEnabled.Load() {
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			percent := []int{0, 50, 100}[recorder.random.IntN(3)]
			recorder.clones = append(recorder.clones, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: recorder.random}))
		}
		return nil
	}))
}

func TestCrashAtEveryWriteRecovers(t *testing.T) {
	states := generateHistory(3, 200)
	recorder, fs := newCrashRecorder(vfs.NewCrashableMem())
	recorder.isEnabled.Store(true)
	store := openTestStore(t, newTestOptions(fs))
	crashCount := 0
	for index := store.GetDurableIndex() + 1; store.getDurableMetadata().retention.FlushOrdinal < 41; index++ {
		// These flushes are the first, the one that makes a base, and the one that removes files.
		ordinal := store.getDurableMetadata().retention.FlushOrdinal + 1
		recorder.isEnabled.Store(ordinal <= 2 || ordinal == 32 || ordinal == 33 || ordinal >= 40)
		durableIndex := store.GetDurableIndex()
		states.applyThrough(t, store, index)
		for _, clone := range recorder.clones {
			recovered := openTestStore(t, newTestOptions(clone))
			require.GreaterOrEqual(t, recovered.GetDurableIndex(), durableIndex)
			states.requireState(t, recovered)
			states.applyThrough(t, recovered, index)
			require.Equal(t, store.getDurableMetadata(), recovered.getDurableMetadata())
			require.NoError(t, recovered.VerifyDigest(nil))
			require.NoError(t, recovered.VerifySnapshotFiles(nil))
			require.Equal(t, readFiles(t, fs, snapshotsPath, ".manifest"), readFiles(t, clone, snapshotsPath, ".manifest"))
			require.NoError(t, recovered.Close())
			crashCount++
		}
		recorder.clones = nil
	}
	require.Greater(t, crashCount, 100)
}

func TestConcurrentReadersSeeOneVersion(t *testing.T) {
	states := generateHistory(4, 400)
	byID := map[ledger.TransactionID]*modelState{}
	for index := range states {
		byID[states[index].position.LastID] = &states[index]
	}
	options := newTestOptions(vfs.NewMem())
	options.Deterministic = false
	store := openTestStore(t, options)

	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for prefix, read := range map[string]func() (transaction.Page, error){
		"": func() (transaction.Page, error) { return store.GetItems(listAllKeys(), 1<<20) },
		"a": func() (transaction.Page, error) {
			return store.ScanItems(transaction.ScanRange{Prefix: []byte("a"), Limit: 100, MaxBytes: 1 << 20})
		},
		string(formatKey(23)): func() (transaction.Page, error) { return store.GetItems([][]byte{formatKey(23)}, 1<<20) },
	} {
		readers.Go(func() {
			for !isDone.Load() {
				page, err := read()
				if !assert.NoError(t, err) || !assert.Equal(t, byID[page.ReadAt].listItems(prefix, ""), page.Items) {
					return
				}
			}
		})
	}
	states.applyThrough(t, store, states.getLastIndex())
	require.NoError(t, store.VerifyDigest(nil))
}

func TestTransactionStatusFollowsTheContract(t *testing.T) {
	states := generateHistory(5, 40)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	for _, state := range states[1:] {
		states.applyThrough(t, store, state.position.Log.Index)
		for term := range state.position.Log.Term + 2 {
			for version := ledger.Version(1); version <= state.position.LastID.Version+1; version++ {
				expected, isCommitted := transaction.StatusUnknown, version <= state.position.LastID.Version
				if isCommitted && state.terms[version] == term {
					expected = transaction.StatusCommitted
				} else if isCommitted || state.position.Log.Term > term {
					expected = transaction.StatusInvalid
				}
				actual, err := store.GetTransactionStatus(ledger.TransactionID{Term: term, Version: version})
				require.NoError(t, err)
				require.Equal(t, expected, actual, "ID %d.%d", term, version)
			}
		}
	}
}

func TestPagesEndAtMaxBytes(t *testing.T) {
	states := generateHistory(6, 30)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	states.applyThrough(t, store, states.getLastIndex())
	last := states[states.getLastIndex()]
	expected := transaction.Page{Items: last.listItems("", "")[:1], HasMore: true, ReadAt: last.position.LastID}

	page, err := store.GetItems(listAllKeys(), 1)
	require.NoError(t, err)
	require.Equal(t, expected, page)
	page, err = store.ScanItems(transaction.ScanRange{Limit: 100, MaxBytes: 1})
	require.NoError(t, err)
	require.Equal(t, expected, page)
}
