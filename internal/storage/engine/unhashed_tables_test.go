package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

// removeTablesHash rewrites the manifest of a closed engine as release 0.2.0-dev writes it.
func removeTablesHash(t *testing.T, options Options) {
	if options.CreatesPebble {
		return
	}
	stored, lastNumber, err := readManifest(options.FS, "/store")
	require.NoError(t, err)
	stored.tablesHash = 0
	require.NoError(t, durable.ReplaceFile(options.FS, "/store/"+manifestName, encodeManifest(stored, lastNumber)))
}

func newSequenceOptions(createsPebble bool, sequenceKey string) Options {
	return Options{
		FS: vfs.NewMem(), Deterministic: true, CreatesPebble: createsPebble, SequenceKey: []byte(sequenceKey),
		DecodeSequence: func(value []byte) (uint64, bool) { return uint64(value[0]), true },
	}
}

func TestSwappedTablesWithoutHashAreDamage(t *testing.T) {
	for _, createsPebble := range []bool{false, true} {
		for _, difference := range []string{"key range", "bytes of rows", "sequence number"} {
			if createsPebble && difference == "bytes of rows" {
				continue
			}
			options := newSequenceOptions(createsPebble, "a")
			fs, e := options.FS, openTestEngine(t, options)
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
				path := fmt.Sprintf("/table-%d", index)
				writer, err := CreateSSTable(fs, path)
				require.NoError(t, err)
				require.NoError(t, errors.Join(writer.AddRow([]byte("a"), value), writer.AddRow(lastKey, value), writer.Close(), e.Ingest(path)))
			}
			tables := e.current.Load().layout.listTables()
			require.NoError(t, e.Close())
			removeTablesHash(t, options)
			require.NoError(t, openTestEngine(t, options).Close())

			first, second := tables[0].path, tables[1].path
			require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))
			_, err := Open(options, "/store")
			require.ErrorIs(t, err, ErrDamaged, "difference=%q createsPebble=%t", difference, createsPebble)
			require.ErrorContains(t, err, difference)
			require.False(t, IsManifestMismatch(err.Error()))
		}
	}
}

// The first ingest becomes the bottom run, and the second a run of the first tier.
func TestSwappedTablesOfDifferentTiersWithoutHashAreDamage(t *testing.T) {
	for _, createsPebble := range []bool{false, true} {
		options := newSequenceOptions(createsPebble, "a")
		fs, e := options.FS, openTestEngine(t, options)
		for sequence := range byte(2) {
			path := fmt.Sprintf("/table-%d", sequence)
			writer, err := CreateSSTable(fs, path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(writer.AddRow([]byte("a"), []byte{sequence}), writer.Close(), e.Ingest(path)))
		}
		listed := e.current.Load().layout
		require.Len(t, listed.bottom, 1)
		tables := listed.listTables()
		require.NoError(t, e.Close())
		removeTablesHash(t, options)
		require.NoError(t, openTestEngine(t, options).Close())

		first, second := tables[0].path, tables[1].path
		require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))
		_, err := Open(options, "/store")
		require.ErrorIs(t, err, ErrDamaged, "createsPebble=%t", createsPebble)
		require.ErrorContains(t, err, "a newer run")
		require.False(t, IsManifestMismatch(err.Error()))
	}
}

// Only the comparison within a tier covers spans from which a compaction has consumed the sequence key.
func TestSwappedTablesWithConsumedSequenceKeyAreDamage(t *testing.T) {
	options := newSequenceOptions(false, "a")
	fs, e := options.FS, openTestEngine(t, options)
	for sequence := range byte(3) {
		path := fmt.Sprintf("/table-%d", sequence)
		writer, err := CreateSSTable(fs, path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.AddRow([]byte("a"), []byte{sequence}), writer.AddRow([]byte("b"), []byte{sequence}), writer.Close(), e.Ingest(path)))
	}
	require.NoError(t, e.Close())
	stored, lastNumber, err := readManifest(fs, "/store")
	require.NoError(t, err)
	stored.tablesHash = 0
	stored.tiers[0].removeRange(KeyRange{End: []byte("b")}, 0)
	require.NoError(t, durable.ReplaceFile(fs, "/store/"+manifestName, encodeManifest(stored, lastNumber)))
	require.NoError(t, openTestEngine(t, options).Close())

	first, second := e.getTablePath(2), e.getTablePath(3)
	require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))
	_, err = Open(options, "/store")
	require.ErrorIs(t, err, ErrDamaged, "the sequence number rises within a tier")
}

func TestIntactTablesWithoutHashOpenAfterEveryIngest(t *testing.T) {
	const keyCount = 2000
	for seed := range uint64(4) {
		random, sequenceKey := rand.New(rand.NewPCG(seed, 0)), formatKey(int(seed)*keyCount/4)
		options := newSequenceOptions(seed%2 == 1, sequenceKey)
		options.Shape, options.ShortLivedKeysEnd = DefaultShape, []byte(formatKey(keyCount/10))
		options.Shape.StepBytes, options.Shape.RunsPerTier = 4<<10, 2
		e := openTestEngine(t, options)
		for sequence := range byte(100) {
			path := fmt.Sprintf("/table-%d", sequence)
			writer, err := CreateSSTable(options.FS, path)
			require.NoError(t, err)
			for index := range keyCount {
				if key := formatKey(index); key == sequenceKey || random.IntN(40) == 0 {
					require.NoError(t, writer.AddRow([]byte(key), append([]byte{sequence}, make([]byte, random.IntN(60))...)))
				} else if random.IntN(200) == 0 {
					require.NoError(t, writer.AddRow([]byte(key), nil))
				}
			}
			require.NoError(t, errors.Join(writer.Close(), e.Ingest(path)))
			if sequence == 40 {
				require.NoError(t, e.ConvertFromPebble())
				options.CreatesPebble = false
			}
			require.NoError(t, e.Close())
			removeTablesHash(t, options)
			e = openTestEngine(t, options)
		}
	}
}
