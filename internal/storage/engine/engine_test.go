package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	testtier "hubbard.example/ledgerkv/internal/testkit/tier"
)

var testShape = Shape{RunsPerTier: 3, StepBytes: 1 << 10, BottomRatio: 1.5}

// model maps each key to its value. In a set of changes, the empty value is a delete.
type model map[string]string

func newTestOptions(fs vfs.FS) Options {
	return Options{FS: fs, MemoryBytes: 1 << 20, Shape: testShape, Deterministic: true}
}

func openTestEngine(t *testing.T, options Options) *Engine {
	t.Helper()
	e, err := Open(options, "/store")
	require.NoError(t, err)
	t.Cleanup(func() { _ = e.Close() }) // It may repeat an injected error.
	return e
}

func formatKey(index int) string { return fmt.Sprintf("key/%05d", index) }

// drawChanges writes keys of one random range, which is often all of them.
func drawChanges(random *rand.Rand, keyCount int) model {
	changes, firstIndex := model{}, 0
	if random.IntN(3) == 0 {
		firstIndex = random.IntN(keyCount)
		keyCount = 1 + random.IntN(keyCount-firstIndex)
	}
	for range 1 + random.IntN(1<<random.IntN(8)) {
		value := fmt.Sprint(random.Uint64())
		if random.IntN(4) == 0 {
			value = ""
		}
		changes[formatKey(firstIndex+random.IntN(keyCount))] = value
	}
	return changes
}

func (m model) applyChanges(changes model) model {
	next := model{}
	maps.Copy(next, m)
	maps.Copy(next, changes)
	maps.DeleteFunc(next, func(_, value string) bool { return value == "" })
	return next
}

func ingestChanges(t *testing.T, e *Engine, fs vfs.FS, changes model) error {
	t.Helper()
	writer, err := CreateSSTable(fs, "/delta")
	require.NoError(t, err)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		require.NoError(t, writer.AddRow([]byte(key), append([]byte(nil), changes[key]...)))
	}
	require.NoError(t, writer.Close())
	return e.Ingest("/delta")
}

func readModel(t *testing.T, view *View, keys KeyRange) model {
	t.Helper()
	rows, previousKey := model{}, ""
	require.NoError(t, view.VisitRows(keys, func(row *Row) error {
		if string(row.Key) <= previousKey {
			return fmt.Errorf("key %s follows %s", row.Key, previousKey)
		}
		if previousKey = string(row.Key); row.Value != nil {
			rows[previousKey] = string(row.Value)
		}
		return nil
	}))
	require.Equal(t, rows, readModelInReverse(t, view, keys), "rows in descending order")
	return rows
}

// requireRows releases view.
func requireRows(t *testing.T, expected model, view *View, random *rand.Rand, keyCount int) {
	t.Helper()
	defer view.Release()
	require.Equal(t, expected, readModel(t, view, KeyRange{}))
	start, end, selected := formatKey(random.IntN(keyCount)), formatKey(random.IntN(keyCount)), maps.Clone(expected)
	maps.DeleteFunc(selected, func(key, _ string) bool { return key < start || key >= end })
	require.Equal(t, selected, readModel(t, view, KeyRange{[]byte(start), []byte(end)}))
	for range 30 {
		key := formatKey(random.IntN(keyCount))
		value, err := view.GetRow([]byte(key))
		require.NoError(t, err)
		require.Equal(t, expected[key], string(value), key)
	}
}

func TestRowsMatchTheModelAcrossCompactionsAndRestarts(t *testing.T) {
	testtier.SkipUnlessFull(t)
	var maxUsedTier atomic.Int64
	t.Cleanup(func() { require.GreaterOrEqual(t, maxUsedTier.Load(), int64(2)) })
	for seed := range uint64(40) {
		if testing.Short() && seed%2 == 0 {
			continue // A deterministic engine has no goroutines for the race detector.
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, options := rand.New(rand.NewPCG(seed, 0)), newTestOptions(vfs.NewMem())
			options.Deterministic, options.MemoryBytes = seed%2 == 0, 1<<random.IntN(22)
			options.Shape = Shape{RunsPerTier: 2 + random.IntN(4), StepBytes: 256 << random.IntN(6), BottomRatio: 0.5 + 3*random.Float64()}
			if seed%3 == 0 {
				options.ShortLivedKeysEnd = []byte(formatKey(10 * int(seed)))
			}
			e, expected, keyCount := openTestEngine(t, options), model{}, 20<<random.IntN(9)
			oldView, oldExpected := e.AcquireView(), expected
			for range 400 {
				changes := drawChanges(random, keyCount)
				require.NoError(t, ingestChanges(t, e, options.FS, changes))
				expected = expected.applyChanges(changes)
				switch {
				case random.IntN(40) == 0:
					require.NoError(t, e.Close())
					e = openTestEngine(t, options)
				case random.IntN(10) == 0:
					requireRows(t, oldExpected, oldView, random, keyCount)
					oldView, oldExpected = e.AcquireView(), expected
				}
				if len(e.current.Load().layout.tiers[2].runs) > 0 {
					maxUsedTier.Store(2)
				}
			}
			oldView.Release()
			requireRows(t, expected, e.AcquireView(), random, keyCount)
			require.NoError(t, e.GetWriteFailure())
			if names, err := options.FS.List("/store"); options.Deterministic {
				require.NoError(t, err)
				require.Len(t, names, e.GetMetrics().TableCount+1)
			}
		})
	}
}

func TestPowerLossAtEveryWriteKeepsEachIngest(t *testing.T) {
	const keyCount = 300
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var clones []*vfs.MemFS
	isRecording := false
	options := newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones = append(clones, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(clones) % 3), RNG: rand.New(rand.NewPCG(uint64(len(clones)), 0))}))
		}
		return nil
	})))
	e, expected := openTestEngine(t, options), model{}
	mutex.Lock()
	isRecording = true
	mutex.Unlock()
	for range 60 {
		changes, previous := drawChanges(random, keyCount), expected
		require.NoError(t, ingestChanges(t, e, memory, changes))
		expected = expected.applyChanges(changes)
		for _, clone := range clones {
			view := openTestEngine(t, newTestOptions(clone)).AcquireView()
			require.Contains(t, []model{previous, expected}, readModel(t, view, KeyRange{}))
			view.Release()
		}
		clones = nil
		requireRows(t, expected, openTestEngine(t, newTestOptions(memory.CrashClone(vfs.CrashCloneCfg{}))).AcquireView(), random, keyCount)
	}
}

func TestFailedWriteLosesNothing(t *testing.T) {
	const keyCount = 200
	for failingWrite := int64(1); failingWrite < 120; failingWrite++ {
		memory, random := vfs.NewMem(), rand.New(rand.NewPCG(2, 0))
		var remainingWrites atomic.Int64
		e := openTestEngine(t, newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && operation.Kind != errorfs.OpLink && remainingWrites.Add(-1) == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))))
		remainingWrites.Store(failingWrite)
		acknowledged, attempted := model{}, model{}
		for e.GetWriteFailure() == nil {
			changes := drawChanges(random, keyCount)
			if attempted = acknowledged.applyChanges(changes); ingestChanges(t, e, memory, changes) == nil {
				acknowledged = attempted
			}
		}
		require.ErrorIs(t, ingestChanges(t, e, memory, model{"other": "value"}), syscall.ENOSPC)
		require.NoError(t, e.Close())
		view := openTestEngine(t, newTestOptions(memory)).AcquireView()
		require.Contains(t, []model{acknowledged, attempted}, readModel(t, view, KeyRange{}))
		view.Release()
	}
}

func TestRunsSpaceAndWritesStayBounded(t *testing.T) {
	testtier.SkipUnlessFull(t)
	const keyCount, rowsPerIngest, ingestCount = 8000, 40, 1200
	value := strings.Repeat("v", 40)
	for name, drawWrite := range map[string]func(random *rand.Rand, ordinal int, changes model){
		"uniform":   func(random *rand.Rand, _ int, changes model) { changes[formatKey(random.IntN(keyCount))] = value },
		"hot range": func(random *rand.Rand, _ int, changes model) { changes[formatKey(4000+random.IntN(200))] = value },
		"queue": func(_ *rand.Rand, ordinal int, changes model) {
			changes[formatKey(ordinal)], changes[formatKey(ordinal+keyCount)] = "", value
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, random, loaded := newTestOptions(vfs.NewMem()), rand.New(rand.NewPCG(3, 0)), model{}
			options.Shape = Shape{RunsPerTier: 8, StepBytes: 4 << 10, BottomRatio: 1.5}
			e := openTestEngine(t, options)
			for index := range keyCount {
				loaded[formatKey(index)] = value
			}
			require.NoError(t, ingestChanges(t, e, options.FS, loaded))
			liveBytes, loadedFileBytes := e.current.Load().layout.sumRowBytesFrom(0), e.GetMetrics().DiskBytes
			for index := range ingestCount {
				changes := model{}
				for row := range rowsPerIngest {
					drawWrite(random, index*rowsPerIngest+row, changes)
				}
				require.NoError(t, ingestChanges(t, e, options.FS, changes))
				require.Less(t, e.GetMetrics().RunCount, 5*options.Shape.RunsPerTier)
			}
			require.Less(t, e.current.Load().layout.sumRowBytesFrom(0), 5*liveBytes/2)
			require.Less(t, e.GetMetrics().CompactionBytes, 5*loadedFileBytes*ingestCount*rowsPerIngest/keyCount)
			require.Less(t, int64(e.GetMetrics().TableCount), 5*liveBytes/options.Shape.StepBytes)
		})
	}
}

func TestNewestTailsStayInMemoryWithinTheLimit(t *testing.T) {
	options, random := newTestOptions(vfs.NewMem()), rand.New(rand.NewPCG(4, 0))
	options.MemoryBytes = 4 << 10
	e := openTestEngine(t, options)
	for range 100 {
		require.NoError(t, ingestChanges(t, e, options.FS, drawChanges(random, 2000)))
	}
	require.NoError(t, e.Close())
	options.Deterministic = false
	e = openTestEngine(t, options)
	e.workers.Wait()
	require.NotEmpty(t, e.current.Load().tables[0].tail.Load().filter)
	require.LessOrEqual(t, e.GetMetrics().ResidentTailBytes, uint64(options.MemoryBytes))
	require.Greater(t, e.GetMetrics().TailBytes, uint64(options.MemoryBytes))
}

// A wrong filter would hide a row without any failed read.
func TestNoCorruptByteOfATableGivesAWrongAnswer(t *testing.T) {
	corruptEveryByte(t, CreateSSTable)
	corruptEveryByte(t, CreateTable)
}

func corruptEveryByte(t *testing.T, create func(vfs.FS, string) (TableWriter, error)) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writer, err := create(options.FS, "/table")
	require.NoError(t, err)
	require.NoError(t, errors.Join(writer.AddRow([]byte("key"), []byte("value")), writer.Close(), e.Ingest("/table")))
	stored := e.current.Load().tables[0]
	content := make([]byte, stored.fileBytes)
	require.NoError(t, stored.ReadAt(t.Context(), content, 0))
	for offset := range content {
		corrupt := slices.Clone(content)
		corrupt[offset] ^= 0xff
		require.NoError(t, durable.ReplaceFile(options.FS, stored.path, corrupt))
		reopened, err := Open(options, "/store")
		var value []byte
		if err == nil {
			value, err = reopened.current.Load().GetRow([]byte("key"))
			require.NoError(t, reopened.Close())
		}
		if string(value) != "value" {
			require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
		}
	}
}

func TestBlockedCompactionsDelayIngestsAndEndAtClose(t *testing.T) {
	memory, random := vfs.NewMem(), rand.New(rand.NewPCG(5, 0))
	var blocked atomic.Pointer[Engine]
	options := newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if e := blocked.Load(); e != nil && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, TableSuffix) {
			<-e.background.Done()
		}
		return nil
	})))
	options.Deterministic, options.Shape = false, DefaultShape
	e, expected := openTestEngine(t, options), model{}
	blocked.Store(e)
	for e.GetIngestDelay() < time.Second {
		changes := drawChanges(random, 100).applyChanges(model{"a": "first", "z": "last"})
		require.NoError(t, ingestChanges(t, e, memory, changes))
		expected = expected.applyChanges(changes)
	}
	require.Positive(t, e.countExcessRuns(behindFactor))
	require.NoError(t, e.Close())
	require.NoError(t, e.GetWriteFailure())
	blocked.Store(nil)
	requireRows(t, expected, openTestEngine(t, options).AcquireView(), random, 100)
}

// After a successful Ingest the store drops its memtable, so a view without the table would give old rows.
func TestIngestFailsIfTheViewCannotOpenItsTable(t *testing.T) {
	for _, openError := range []error{syscall.EMFILE, os.ErrNotExist} {
		memory := vfs.NewMem()
		var isFailing atomic.Bool
		e := openTestEngine(t, newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, TableSuffix) {
				return openError
			}
			return nil
		}))))
		isFailing.Store(true)
		err := ingestChanges(t, e, memory, model{"key": "value"})
		require.ErrorIs(t, err, openError)
		require.Equal(t, errors.Is(openError, os.ErrNotExist), errors.Is(err, ErrDamaged))
		require.ErrorIs(t, errors.Join(e.GetDamage(), e.GetWriteFailure()), openError)
	}
}

func TestTablesWithoutAManifestAreDamage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	require.NoError(t, errors.Join(ingestChanges(t, e, options.FS, model{"key": "value"}), e.Close(), options.FS.Remove("/store/"+ManifestName)))
	_, err := Open(options, "/store")
	require.ErrorIs(t, err, ErrDamaged)
	_, err = options.FS.Stat(e.getTablePath(1))
	require.NoError(t, err)
}

func FuzzManifest(f *testing.F) {
	spans := spanList{{&table{number: 7}, KeyRange{[]byte("a"), []byte("b")}}}
	seed := encodeManifest(layout{bottom: spans, tiers: [maxTierCount]tier{{runs: []run{{spans: spans}}, cursor: []byte("c")}}}, 9)
	f.Add(seed[:len(seed)-checksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, lastNumber, err := decodeManifest(appendChecksum(slices.Clone(body)))
		if err != nil {
			return
		}
		actual, actualNumber, err := decodeManifest(encodeManifest(decoded, lastNumber))
		require.NoError(t, err)
		require.Equal(t, []any{decoded, lastNumber}, []any{actual, actualNumber})
	})
}
