package fingerprint

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

var testSecret, testTableHash = []byte("secret"), []byte("table")

func formatRow(index int) (key, value []byte) {
	return fmt.Appendf(nil, "key/%09d", index), fmt.Appendf([]byte{1, byte(index % 128)}, "value %d", index)
}

func buildTestSet(key *keyedhash.Key, rowCount int) *Set {
	builder := NewBuilder(key, Prefixes{[]byte("key/")})
	for index := range rowCount {
		builder.AddRow(formatRow(index))
	}
	return builder.BuildSet()
}

func TestOnlyTheWrittenFileIsAccepted(t *testing.T) {
	expected, output := buildTestSet(keyedhash.ProcessKey, 2*rowsPerSegment+5), new(bytes.Buffer)
	require.NoError(t, encodeSet(output, expected, testSecret, testTableHash))
	content := output.Bytes()
	require.GreaterOrEqual(t, int64(len(content)), expected.GetSizeBytes())
	require.False(t, bytes.Contains(content, expected.segments[0].entries[:tagBytes]), "file discloses a fingerprint")
	actual, err := decodeSet(bytes.NewReader(content), keyedhash.ProcessKey, testSecret, testTableHash)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	requireRejected := func(content, secret, tableHash []byte) {
		t.Helper()
		_, err := decodeSet(bytes.NewReader(content), keyedhash.ProcessKey, secret, tableHash)
		require.Error(t, err)
	}
	requireRejected(content, []byte("other secret"), testTableHash)
	requireRejected(content, testSecret, []byte("other table"))
	for offset := range content {
		if offset > 100 && offset < len(content)-200 && offset%1009 != 0 {
			continue
		}
		damaged := slices.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		requireRejected(damaged, testSecret, testTableHash)
		requireRejected(content[:offset], testSecret, testTableHash)
	}
}

// If this test fails after a change of the layout or the hash function, formatName must change too.
func TestFileOfTheCurrentFormatConfirmsItsRows(t *testing.T) {
	content, err := hex.DecodeString("c4e569abe7cddd68041d96a5911ed4f11700000017fff0f260db787f77c4c0783a087fa3941488a12326509300000049b445e38825a8b7c9f777bc8467d4388995" +
		"bda0d2d6e879aa184fcf2ea05e1ce40cb801b0f92ea9499f450e80892677a03c962eafb745d7756b9897c6854b49f5c91472f6439057b9d0ebe8f301b2ffa4a3988a9556fd88" +
		"0f5e77e75df5387cd9d37c32d0349a1f6d55178eaabb1efe9876d2b3d4d564bd58a3bd32e05c08d584be66d3a2ea0abacd29f459b8a2d4faad8f21")
	require.NoError(t, err)
	set, err := decodeSet(bytes.NewReader(content), OpenDirectory(vfs.NewMem(), "/files", testSecret).GetHashKey(), testSecret, testTableHash)
	require.NoError(t, err)
	for index := range 9 {
		key, value := formatRow(index)
		require.Equal(t, value, set.ConfirmRow(key, value[2:]))
	}
}

type fixedSpaceFS struct {
	vfs.FS
	freeBytes int64
}

func (f *fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.freeBytes)}, nil
}

func TestFilesYieldTheirSpaceToTheStore(t *testing.T) {
	fs := &fixedSpaceFS{FS: vfs.NewMem()}
	files := OpenDirectory(fs, "/files", testSecret)
	for number := range uint64(4) {
		require.NoError(t, files.WriteSet(number, testTableHash, buildTestSet(files.GetHashKey(), 100)))
	}
	files = OpenDirectory(fs, "/files", testSecret)
	fileBytes, _ := files.GetFileBytes(0)
	for _, step := range []struct {
		freeBytes int64
		expected  []string
	}{
		{100 * fileBytes, []string{"000000.fingerprints", "000001.fingerprints", "000003.fingerprints"}},
		{2 * fileBytes, []string{"000003.fingerprints"}},
		{0, nil},
	} {
		fs.freeBytes = step.freeBytes
		files.RemoveExcessFiles(func(number uint64) bool { return number != 2 })
		names, err := fs.List("/files")
		require.NoError(t, err)
		require.ElementsMatch(t, step.expected, names)
		require.Equal(t, len(names) == 3, files.GetSpareBytes() > 0)
	}
}

func BenchmarkDecodeSet(b *testing.B) {
	const rowCount = 1 << 20
	set, output := buildTestSet(keyedhash.ProcessKey, rowCount), new(bytes.Buffer)
	require.NoError(b, encodeSet(output, set, testSecret, testTableHash))
	b.SetBytes(set.GetSizeBytes())
	for b.Loop() {
		_, err := decodeSet(bytes.NewReader(output.Bytes()), keyedhash.ProcessKey, testSecret, testTableHash)
		require.NoError(b, err)
	}
}
