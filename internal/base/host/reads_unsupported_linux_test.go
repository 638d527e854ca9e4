package host

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// procfs refuses RWF_NOWAIT.
func TestFileWithoutNonblockingReadsIsNotCached(t *testing.T) {
	file, err := os.Open("/proc/self/status")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	require.ErrorIs(t, ReadCached(file.Fd(), make([]byte, 1<<20), 0), ErrNotCached)
}
