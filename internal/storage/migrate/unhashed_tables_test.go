package migrate_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

// swapNewestTables requires that the store opens before the swap, and returns the error after it.
func swapNewestTables(t *testing.T, fs *vfs.MemFS) error {
	intact := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	require.NoError(t, openEngine(t, newOptions(intact, "a")).Close())
	names, err := fs.List(storePath)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, engine.TableSuffix) })
	slices.Sort(names)
	first, second := fs.PathJoin(storePath, names[len(names)-1]), fs.PathJoin(storePath, names[len(names)-2])
	require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))
	_, err = engine.Open(newOptions(fs, "a"), storePath)
	return err
}

func TestSwappedTablesWithoutHashAreDamage(t *testing.T) {
	for _, usesPebble := range []bool{false, true} {
		for _, difference := range []string{"key range", "bytes of rows", "sequence number"} {
			if usesPebble && difference == "bytes of rows" {
				continue
			}
			var deltas []model
			for index := range byte(3) {
				lastKey, value := []byte("b"), []byte{0}
				switch difference {
				case "key range":
					lastKey[0] += index
				case "bytes of rows":
					value = make([]byte, 1+index)
				default:
					value[0] = index
				}
				deltas = append(deltas, model{"a": string(value), string(lastKey): string(value)})
			}
			fs := vfs.NewCrashableMem()
			writeUnhashedStore(t, newOptions(fs, "a"), usesPebble, deltas...)
			err := swapNewestTables(t, fs)
			require.ErrorIs(t, err, engine.ErrDamaged, "difference=%q uses_pebble=%t", difference, usesPebble)
			require.ErrorContains(t, err, difference)
		}
	}
}

// The first ingest becomes the bottom run, and the second a run of the first tier.
func TestSwappedTablesOfDifferentTiersWithoutHashAreDamage(t *testing.T) {
	for _, usesPebble := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		writeUnhashedStore(t, newOptions(fs, "a"), usesPebble, model{"a": "1"}, model{"a": "2"})
		err := swapNewestTables(t, fs)
		require.ErrorIs(t, err, engine.ErrDamaged, "uses_pebble=%t", usesPebble)
		require.ErrorContains(t, err, "a newer run")
	}
}

// Only the comparison within a tier covers spans from which a compaction has consumed the sequence key.
func TestSwappedTablesWithConsumedSequenceKeyAreDamage(t *testing.T) {
	options := newOptions(vfs.NewMem(), "a")
	writeUnhashedStore(t, options, false, model{"a": "1", "b": "1"}, model{"a": "2", "b": "2"})
	verifyTier := func(newerNumber, olderNumber uint64) error {
		var inventory engine.Inventory
		for _, number := range []uint64{newerNumber, olderNumber} {
			span := engine.InventorySpan{TableNumber: number, KeyRange: engine.KeyRange{Start: []byte("b"), End: []byte("b\x00")}}
			inventory.Tiers[0] = append(inventory.Tiers[0], engine.InventoryRun{Spans: []engine.InventorySpan{span}})
		}
		return options.Migrator.VerifyInventory(options.FS, storePath, inventory)
	}
	require.NoError(t, verifyTier(2, 1))
	require.ErrorIs(t, verifyTier(1, 2), engine.ErrDamaged, "the sequence number rises within a tier")
}

func TestIntactTablesWithoutHashOpenAfterEveryIngest(t *testing.T) {
	const keyCount = 2000
	for seed := range uint64(4) {
		random, sequenceKey := rand.New(rand.NewPCG(seed, 0)), formatKey(int(seed)*keyCount/4)
		options := newOptions(vfs.NewMem(), sequenceKey)
		options.Shape, options.ShortLivedKeysEnd = engine.DefaultShape, []byte(formatKey(keyCount/10))
		options.Shape.StepBytes, options.Shape.RunsPerTier = 4<<10, 2
		for sequence := range byte(100) {
			changes := model{}
			for index := range keyCount {
				if key := formatKey(index); key == sequenceKey || random.IntN(40) == 0 {
					changes[key] = string(append([]byte{sequence}, make([]byte, random.IntN(60))...))
				} else if random.IntN(200) == 0 {
					changes[key] = ""
				}
			}
			usesPebble := seed%2 == 1 && sequence < 40
			writeUnhashedStore(t, options, usesPebble, changes)
			if usesPebble {
				inventory, err := options.Migrator.ReadInventory(options.FS, storePath)
				require.NoError(t, err)
				require.NoError(t, options.Migrator.VerifyInventory(options.FS, storePath, *inventory))
			}
		}
	}
}
