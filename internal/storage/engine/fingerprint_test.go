package engine

import (
	"bytes"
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

func TestLikelyPayloadChangesOnlyTheBytesRead(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	writer, err := CreateTable(options.FS, "/table")
	require.NoError(t, err)
	values := addRandomRows(t, writer, 20000)
	require.NoError(t, writer.Close())
	require.NoError(t, VerifyTable(options.FS, "/table", func(int) error { return nil }))
	view, err := OpenView(options, "", "/table")
	require.NoError(t, err)
	require.NoError(t, view.tables[0].loadTail())
	countReadBytes := func(index int, likelyPayload []byte) uint64 {
		before := view.counters.lookups.readBytes.Load()
		value, found, err := Candidate{view, view.tables[0]}.SeekRow([]byte(formatKey(index)), likelyPayload, nil)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, values[index], value)
		return view.counters.lookups.readBytes.Load() - before
	}
	for index := 1; index < len(values); index++ {
		_, previousPayload := splitValue(values[index-1])
		countReadBytes(index, previousPayload)
		if _, payload := splitValue(values[index]); payload != nil {
			require.Less(t, countReadBytes(index, payload), uint64(pageBytes/minFingerprintGain))
			countReadBytes(index, payload[1:])
		}
	}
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

func FuzzFingerprintBlock(f *testing.F) {
	var rows blockBuilder
	key, value := []byte("key"), []byte("\x01\x02payload")
	rows.addRow(key, value)
	valid, err := appendFingerprints(nil, rows.content)
	require.NoError(f, err)
	f.Add(valid, value[2:])
	f.Add(valid[:10], value[3:])
	f.Fuzz(func(t *testing.T, fingerprints, payload []byte) {
		header, err := findHeader(fingerprints, key, payload)
		if verifyFingerprints(fingerprints, rows.content) == nil {
			require.NoError(t, err)
			require.Equal(t, bytes.Equal(payload, value[2:]), header != nil)
			require.True(t, header == nil || bytes.Equal(header, value[:2]))
		}
	})
}
