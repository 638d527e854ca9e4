package engine

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/base/diskread"
	"hubbard.example/ledgerkv/internal/base/host"
)

func TestRandomReadsAreCompleteWhetherCachedOrNot(t *testing.T) {
	content, path := make([]byte, 1<<20), filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	table := &tableFile{file: file, descriptor: file.Fd(), direct: diskread.NewFile(file.Fd(), int64(len(content)))}
	defer table.direct.Close()
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))

	// Each read overlaps the previous one, so its start is cached and its end is not.
	buffer := make([]byte, 10_000)
	for offset := 0; offset+len(buffer) <= len(content); offset += 7000 {
		err := table.ReadAt(&ReadBatch{readCounter: &readCounter{}}, buffer, int64(offset))
		if errors.Is(err, host.ErrNotCached) {
			err = table.ReadAt(t.Context(), buffer, int64(offset))
		}
		require.NoError(t, err)
		require.Equal(t, content[offset:offset+len(buffer)], buffer)
	}
	require.ErrorIs(t, table.ReadAt(t.Context(), buffer, int64(len(content)-10)), io.EOF)
}
