package objectstore

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeThatCorruptMetadataPreventsNamesTheRemedy(t *testing.T) {
	for errno, isRemedyExpected := range map[syscall.Errno]bool{syscall.EUCLEAN: true, syscall.EBADMSG: true, syscall.EIO: false, syscall.ENOSPC: false} {
		err := newDirectoryBucket(t.TempDir()).modifyRoot(func(*os.Root) error { return &os.PathError{Op: "unlinkat", Path: "object", Err: errno} })
		require.ErrorIs(t, err, errno)
		require.Equal(t, isRemedyExpected, strings.Contains(translateFileError(err).Error(), "fsck"), errno)
	}
}
