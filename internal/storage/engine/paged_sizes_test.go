package engine

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPagedTablesHoldRowsOfEverySizeAndEntropy(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, options, expected := rand.New(source), newTestOptions(vfs.NewMem()), model{}
		writer, err := CreateTable(options.FS, "/table")
		require.NoError(t, err)
		for index, totalBytes := 0, 0; totalBytes < 2<<20 && index < 1000; index++ {
			key := formatKey(index) + strings.Repeat("\x00", random.IntN(1<<random.IntN(11)))
			value := make([]byte, 1+random.IntN(2<<random.IntN(int(seed)+1)))
			_, _ = source.Read(value[:len(value)*((index/100+int(seed))%4)/3])
			require.NoError(t, writer.AddRow([]byte(key), value))
			expected[key], totalBytes = string(value), totalBytes+len(value)
		}
		require.NoError(t, writer.Close())
		require.NoError(t, VerifyTable(options.FS, "/table", func(int) error { return nil }))
		view, err := OpenView(options, "", "/table")
		require.NoError(t, err)
		for key, value := range expected {
			actual, err := view.GetRow([]byte(key))
			require.NoError(t, err)
			require.True(t, value == string(actual), "seed=%d key=%.9s", seed, key)
		}
		requireRows(t, expected, view, random, len(expected))
	}
}
