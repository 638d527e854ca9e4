package iofault

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptInodeIsUnreadable(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EUCLEAN, syscall.EBADMSG} {
		err := &fs.PathError{Op: "open", Path: "delta", Err: errno}
		require.Equal(t, Unreadable, Classify(err), errno)
		require.True(t, IsCorruptionError(err), errno)
	}
	require.False(t, IsCorruptionError(syscall.EIO), "a network file system returns EIO in an outage")
}
