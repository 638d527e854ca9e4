package engine

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// gatedFS blocks each read of more than a page until isOpen is closed.
type gatedFS struct {
	vfs.FS
	isOpen chan struct{}
}

type gatedFile struct {
	vfs.File
	isOpen chan struct{}
}

func (f gatedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return gatedFile{file, f.isOpen}, err
}

func (f gatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > pageBytes {
		<-f.isOpen
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPendingTailsAreThoseThatFitAndAreNotLoaded(t *testing.T) {
	for _, hasMemory := range []bool{true, false} {
		options := newFingerprintOptions()
		writer := openTestEngine(t, options)
		ingestRandomRows(t, writer)
		expectedBytes := int64(writer.GetMetrics().TailBytes)
		require.NoError(t, writer.Close())

		synctest.Test(t, func(t *testing.T) {
			gated := gatedFS{options.FS, make(chan struct{})}
			if options.FS, options.Deterministic = gated, false; !hasMemory {
				options.MemoryBytes, expectedBytes = 1, 0
			}
			e := openTestEngine(t, options)
			synctest.Wait()
			actualBytes := e.GetPendingTailBytes()
			close(gated.isOpen)
			synctest.Wait()
			require.Equal(t, expectedBytes, actualBytes)
			require.Zero(t, e.GetPendingTailBytes())
			require.EqualValues(t, expectedBytes, e.GetMetrics().ResidentTailBytes)
		})
	}
}
