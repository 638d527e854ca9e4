package migrate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/testkit/oldmanifest"
)

const storePath = "/store"

// model maps each key to its value. In a set of changes, the empty value is a delete.
type model map[string]string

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

func (m model) applyChanges(changes model) {
	maps.Copy(m, changes)
	maps.DeleteFunc(m, func(_, value string) bool { return value == "" })
}

// newOptions takes the first byte of the value of sequenceKey as the sequence number.
func newOptions(fs vfs.FS, sequenceKey string) engine.Options {
	return engine.Options{FS: fs, MemoryBytes: 1 << 20, Deterministic: true, Migrator: migrate.Migrator{
		SequenceKey: []byte(sequenceKey), DecodeSequence: func(value []byte) (uint64, bool) { return uint64(value[0]), true }, Deterministic: true,
	}}
}

func openEngine(t *testing.T, options engine.Options) *engine.Engine {
	t.Helper()
	opened, err := engine.Open(options, storePath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// openPebble creates a database with the settings by which release 0.1.0 shapes its levels, scaled down.
func openPebble(t *testing.T, fs vfs.FS) *pebble.DB {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true, Logger: testLogger{t},
		L0CompactionThreshold: 8, L0StopWritesThreshold: 1 << 30, LBaseMaxBytes: 4 << 10, TargetFileSizes: [...]int64{2 << 10, 2 << 10, 2 << 10, 2 << 10, 2 << 10, 2 << 10, 2 << 10},
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	database, err := pebble.Open(storePath, options)
	require.NoError(t, err)
	return database
}

type testLogger struct{ *testing.T }

func (testLogger) Infof(string, ...any) {}

// writeDelta returns the path of a new sstable.
func writeDelta(t *testing.T, fs vfs.FS, changes model) string {
	require.NoError(t, fs.RemoveAll("/delta"))
	writer, err := engine.CreateSSTable(fs, "/delta")
	require.NoError(t, err)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		require.NoError(t, writer.AddRow([]byte(key), append([]byte(nil), changes[key]...)))
	}
	require.NoError(t, writer.Close())
	return "/delta"
}

func ingestIntoPebble(t *testing.T, database *pebble.DB, fs vfs.FS, changes model) {
	require.NoError(t, database.Ingest(context.Background(), []string{writeDelta(t, fs, changes)}))
}

// writeUnhashedStore ingests deltas as release 0.1.0 does if usesPebble is set, and otherwise as 0.2.0-dev does.
func writeUnhashedStore(t *testing.T, options engine.Options, usesPebble bool, deltas ...model) {
	if usesPebble {
		database := openPebble(t, options.FS)
		for _, changes := range deltas {
			ingestIntoPebble(t, database, options.FS, changes)
		}
		require.NoError(t, database.Close())
		return
	}
	opened := openEngine(t, options)
	for _, changes := range deltas {
		require.NoError(t, opened.Ingest(writeDelta(t, options.FS, changes)))
	}
	require.NoError(t, opened.Close())
	path := options.FS.PathJoin(storePath, engine.ManifestName)
	require.NoError(t, durable.ReplaceFile(options.FS, path, oldmanifest.RemoveTablesHash(readFile(t, options.FS, path))))
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func readStoreFiles(t *testing.T, fs vfs.FS) map[string]string {
	names, err := fs.List(storePath)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		contents[name] = string(readFile(t, fs, fs.PathJoin(storePath, name)))
	}
	return contents
}

// requireRows compares a scan and a lookup of each key with expected, and releases view.
func requireRows(t *testing.T, expected model, view *engine.View, keyCount int) {
	t.Helper()
	defer view.Release()
	actual := model{}
	require.NoError(t, view.VisitRows(engine.KeyRange{}, func(row *engine.Row) error {
		if row.Value != nil {
			actual[string(row.Key)] = string(row.Value)
		}
		return nil
	}))
	require.Equal(t, expected, actual)
	for index := range keyCount {
		value, err := view.GetRow([]byte(formatKey(index)))
		require.NoError(t, err)
		require.Equal(t, expected[formatKey(index)], string(value), formatKey(index))
	}
}
