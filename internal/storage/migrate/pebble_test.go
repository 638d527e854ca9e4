package migrate_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/migrate"
)

// Release 0.1.0 used Pebble's snapshots, which make a compaction keep deletes and old versions in one table.
func TestConvertedRowsMatchTheModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0)), model{}
			database, keyCount := openPebble(t, fs), 20<<random.IntN(8)
			for range 1 + random.IntN(120) {
				retained, changes := database.NewSnapshot(), drawChanges(random, keyCount)
				ingestIntoPebble(t, database, fs, changes)
				if expected.applyChanges(changes); seed%3 == 0 {
					require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
				}
				require.NoError(t, retained.Close())
			}
			require.NoError(t, database.Close())

			options, files := newOptions(fs, "absent"), readStoreFiles(t, fs)
			options.Shape = engine.Shape{RunsPerTier: 2 + random.IntN(4), StepBytes: 256 << random.IntN(6), BottomRatio: 1}
			view, err := engine.OpenView(options, storePath)
			require.NoError(t, err)
			requireRows(t, expected, view, keyCount)
			require.Equal(t, files, readStoreFiles(t, fs), "a view modifies no file")

			converted := openEngine(t, options)
			requireRows(t, expected, converted.AcquireView(), keyCount)
			for name, content := range readStoreFiles(t, fs) {
				require.True(t, name == engine.ManifestName || strings.HasSuffix(name, engine.TableSuffix) && content == files[name], name)
			}
			for range 100 {
				changes := drawChanges(random, keyCount)
				require.NoError(t, converted.Ingest(writeDelta(t, fs, changes)))
				expected.applyChanges(changes)
			}
			require.NoError(t, converted.Close())
			options.Migrator = nil
			requireRows(t, expected, openEngine(t, options).AcquireView(), keyCount)
		})
	}
}

// Pebble takes a corrupt last record for a torn write, and lists the tables before it. The store then finds that its deltas reach further.
func TestCorruptPebbleManifestIsDamageOrAnEarlierState(t *testing.T) {
	fs := vfs.NewCrashableMem()
	writeUnhashedStore(t, newOptions(fs, "absent"), true, model{formatKey(0): "first"}, model{formatKey(0): "second"})
	require.NoError(t, durable.SyncDirectory(fs, "/"))
	var damageCount int
	for name, content := range readStoreFiles(t, fs) {
		for offset := 0; strings.HasPrefix(name, "MANIFEST-") && offset < len(content); offset++ {
			clone, corrupt := fs.CrashClone(vfs.CrashCloneCfg{}), []byte(content)
			corrupt[offset] ^= 0xff
			require.NoError(t, durable.ReplaceFile(clone, clone.PathJoin(storePath, name), corrupt))
			opened, err := engine.Open(newOptions(clone, "absent"), storePath)
			if err != nil {
				require.ErrorIs(t, err, engine.ErrDamaged, "offset=%d", offset)
				damageCount++
				continue
			}
			view := opened.AcquireView()
			value, err := view.GetRow([]byte(formatKey(0)))
			view.Release()
			require.NoError(t, errors.Join(err, opened.Close()))
			require.Contains(t, []string{"", "first", "second"}, string(value))
		}
	}
	require.Positive(t, damageCount)
}

func TestOnlyAnUnconvertedDirectoryIsAPebbleDatabase(t *testing.T) {
	fs := vfs.NewMem()
	requireResult := func(expected bool) {
		actual, err := migrate.IsPebbleDatabase(fs, storePath)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireResult(false)
	writeUnhashedStore(t, newOptions(fs, "absent"), true)
	requireResult(true)
	requireRows(t, model{}, openEngine(t, newOptions(fs, "absent")).AcquireView(), 1)
	requireResult(false)
}
