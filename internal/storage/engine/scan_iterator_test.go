package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// ingestPagedRows takes rows in key order.
func ingestPagedRows(t *testing.T, e *Engine, rows []Row) {
	t.Helper()
	path := "/delta-" + FormatTableName(e.lastNumber)
	writer, err := CreateTable(e.options.FS, path)
	require.NoError(t, err)
	for _, row := range rows {
		require.NoError(t, writer.AddRow(row.Key, bytes.Clone(row.Value)))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, e.Ingest(path))
}

func drawValue(random *rand.Rand, sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return value
}

func openUncompactedEngine(t *testing.T) *Engine {
	t.Helper()
	options := newTestOptions(vfs.NewMem())
	options.Shape = DefaultShape
	return openTestEngine(t, options)
}

func TestScanReadsNoSupersededLargeValue(t *testing.T) {
	const keyCount, valueBytes = 20, 100 << 10
	e, random := openUncompactedEngine(t), rand.New(rand.NewPCG(1, 0))
	var puts, deletes []Row
	for index := range keyCount {
		puts = append(puts, Row{[]byte(formatKey(index)), drawValue(random, valueBytes)})
		deletes = append(deletes, Row{Key: puts[index].Key})
	}
	ingestPagedRows(t, e, puts)
	ingestPagedRows(t, e, deletes[:keyCount-1])
	view := e.AcquireView()
	defer view.Release()
	rows := view.NewScanIterator(KeyRange{}, false)
	for range keyCount - 1 {
		require.Nil(t, rows.GetRow().Value)
		rows.Advance()
	}
	key, isDelete := rows.PeekKey()
	require.Equal(t, formatKey(keyCount-1), string(key))
	require.False(t, isDelete)
	require.Less(t, e.GetMetrics().ScanReadBytes, uint64(valueBytes))
	require.Equal(t, puts[keyCount-1], *rows.GetRow())
	require.NoError(t, rows.Close())
}

func TestScanIteratorYieldsTheRowsOfIterator(t *testing.T) {
	const keyCount = 60
	for seed := range uint64(10) {
		e, random := openUncompactedEngine(t), rand.New(rand.NewPCG(seed, 0))
		for range 5 {
			var rows []Row
			for index := random.IntN(keyCount); index < keyCount; index += 1 + random.IntN(4) {
				sizes := []int{10, 3000, maxSharedBlockBytes - 30 + random.IntN(40), 40 << 10}
				values := [][]byte{nil, drawValue(random, sizes[random.IntN(len(sizes))]), make([]byte, sizes[random.IntN(len(sizes))])}
				rows = append(rows, Row{[]byte(formatKey(index)), values[random.IntN(len(values))]})
			}
			ingestPagedRows(t, e, rows)
		}
		view := e.AcquireView()
		for range 20 {
			keys := KeyRange{[]byte(formatKey(random.IntN(keyCount / 2))), []byte(formatKey(random.IntN(2 * keyCount)))}
			var expected []Row
			require.NoError(t, view.VisitRows(keys, func(row *Row) error {
				expected = append(expected, Row{bytes.Clone(row.Key), bytes.Clone(row.Value)})
				return nil
			}))
			isReverse := random.IntN(2) == 0
			if isReverse {
				slices.Reverse(expected)
			}
			actual := view.NewScanIterator(keys, isReverse)
			for len(expected) > 0 {
				key, isDelete := actual.PeekKey()
				require.Equal(t, expected[0].Key, key)
				require.Equal(t, expected[0].Value == nil, isDelete)
				if random.IntN(2) == 0 {
					require.Equal(t, expected[0], *actual.GetRow())
				}
				if target := []byte(formatKey(random.IntN(keyCount))); random.IntN(6) == 0 {
					actual.SkipTo(target)
					expected = slices.DeleteFunc(expected, func(row Row) bool { return (bytes.Compare(row.Key, target) < 0) != isReverse })
				} else {
					actual.Advance()
					expected = expected[1:]
				}
			}
			require.Nil(t, actual.GetRow())
			require.NoError(t, actual.Close())
		}
		view.Release()
	}
}
