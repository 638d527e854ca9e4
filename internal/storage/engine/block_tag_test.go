package engine

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const uniformRowCount = 100

// writeUniformTable returns the content of a table whose layout does not depend on seed, and whose values do.
func writeUniformTable(t *testing.T, fs vfs.FS, path string, seed byte) []byte {
	t.Helper()
	writer, err := CreateTable(fs, path)
	require.NoError(t, err)
	source, value := rand.NewChaCha8([32]byte{seed}), make([]byte, 3900)
	for index := range uniformRowCount {
		_, _ = source.Read(value[2:])
		require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
	}
	require.NoError(t, writer.Close())
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func getPage(content []byte, index int) []byte {
	return content[index*pageBytes:][:pageBytes]
}

// requireDamagedRow requires that the row of page index is neither returned nor reported as absent.
func requireDamagedRow(t *testing.T, content []byte, index int) {
	t.Helper()
	fs := vfs.NewMem()
	require.NoError(t, durable.ReplaceFile(fs, "/table", content))
	view, err := OpenView(Options{FS: fs}, "", "/table")
	require.NoError(t, err)
	defer view.Release()
	value, err := view.GetRow([]byte(formatKey(index - 1)))
	require.NoError(t, err)
	require.NotNil(t, value)
	_, err = view.GetRow([]byte(formatKey(index)))
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, view.VisitRows(KeyRange{}, func(*Row) error { return nil }), ErrDamaged)
}

func TestBlockOfAnotherOffsetOrTableIsDamage(t *testing.T) {
	// A lost write leaves the same key at the same offset, with an older value.
	older := writeUniformTable(t, vfs.NewMem(), "/older", 1)
	content := writeUniformTable(t, vfs.NewMem(), "/newer", 2)
	copy(getPage(content, 3), getPage(older, 3))
	requireDamagedRow(t, content, 3)

	content = writeUniformTable(t, vfs.NewMem(), "/newer", 2)
	copy(getPage(content, 3), getPage(content, 4))
	requireDamagedRow(t, content, 3)
}

// The file has the first six rows of writeUniformTable, without tags.
func TestMisplacedBlockOfAnEarlierReleaseIsDamage(t *testing.T) {
	const path = "testdata/untagged.sst"
	require.NoError(t, VerifyTable(vfs.Default, path, func(int) error { return nil }))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(getPage(content, 3), getPage(content, 4))
	requireDamagedRow(t, content, 3)
}

func TestReplacedTableIsDamage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writeUniformTable(t, options.FS, "/newer", 2)
	require.NoError(t, e.Ingest("/newer"))
	require.NoError(t, errors.Join(e.WriteCheckpoint("/base"), e.Close()))

	older := writeUniformTable(t, options.FS, "/older", 1)
	for _, directory := range []string{"/store", "/base"} {
		require.NoError(t, durable.ReplaceFile(options.FS, options.FS.PathJoin(directory, FormatTableName(1)), older))
	}
	_, err := Open(options, "/store")
	require.ErrorIs(t, err, ErrDamaged)
	_, err = OpenView(options, "/base")
	require.ErrorIs(t, err, ErrDamaged)
}

// The hash tree of a table also detects these blocks, so the tag has a test of its own.
func TestTagBindsABlockToItsOffsetAndTable(t *testing.T) {
	const id, offset = tableID(3), 4096
	block := append([]byte("rows"), encodingPlain)
	block = binary.LittleEndian.AppendUint32(block, crc32.Checksum(block, castagnoliTable))
	stored := id.appendTag(slices.Clone(block), block, offset)
	content, err := id.decodeTaggedBlock(stored, offset, nil)
	require.NoError(t, err)
	require.Equal(t, "rows", string(content))
	_, err = id.decodeTaggedBlock(stored, 2*offset, nil)
	require.ErrorIs(t, err, errMisplacedBlock)
	_, err = (id + 2).decodeTaggedBlock(stored, offset, nil)
	require.ErrorIs(t, err, errMisplacedBlock)
}
