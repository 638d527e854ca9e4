package engine

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// addRandomRows adds rows with payloads of 128 bytes, except for a delete in each hundred.
func addRandomRows(t *testing.T, writer TableWriter, rowCount int) (values [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		payload := make([]byte, 128)
		_, _ = source.Read(payload)
		value := append(binary.AppendUvarint([]byte{7}, uint64(index)<<10), payload...)
		if index%100 == 50 {
			value = nil
		}
		require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
		values = append(values, value)
	}
	return values
}

func TestVerifyTableRefusesFingerprintsOfOtherRows(t *testing.T) {
	for name, offset := range map[string]int{"salt": 0, "fingerprint": saltBytes, "header": saltBytes + fingerprintBytes} {
		fs := vfs.NewMem()
		created, err := CreateTable(fs, "/table")
		require.NoError(t, err)
		writer := created.(*pagedWriter)
		addRandomRows(t, writer, 10)
		writer.finishDataBlock()
		writer.fingerprints[offset] ^= 1
		writer.fingerprints = appendBlockTrailer(writer.fingerprints[:len(writer.fingerprints)-blockTrailerBytes], encodingPlain)
		require.NoError(t, writer.Close())
		require.ErrorIs(t, VerifyTable(fs, "/table", func(int) error { return nil }), ErrDamaged, name)
	}
}
