package trash

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGradualRemovalTruncatesOnlyADurablyUnlinkedFile(t *testing.T) {
	skipWithoutLeases(t)
	errInjected := errors.New("injected failure")
	for _, obstacle := range []string{"none", "failed removal", "failed sync", "link", "reader"} {
		synctest.Test(t, func(t *testing.T) {
			path := writeLargeFile(t, t.TempDir(), "object")
			// An O_PATH descriptor does not count as an open handle.
			observer, err := os.OpenFile(path, unix.O_PATH, 0)
			require.NoError(t, err)
			defer func() { require.NoError(t, observer.Close()) }()
			if obstacle == "reader" {
				reader, err := os.Open(path)
				require.NoError(t, err)
				defer func() { require.NoError(t, reader.Close()) }()
			}
			err = RemoveGradually(path, func() error {
				if obstacle == "failed removal" {
					return errInjected
				}
				if obstacle == "link" {
					require.NoError(t, os.Link(path, filepath.Join(t.TempDir(), "link")))
				}
				return os.Remove(path)
			}, func() error { return map[string]error{"failed sync": errInjected}[obstacle] })
			require.Equal(t, obstacle == "failed removal", err != nil, obstacle)
			time.Sleep(closeDelay + unlinkedFileDuration)
			info, err := observer.Stat()
			require.NoError(t, err)
			require.Equal(t, map[bool]int64{false: int64(len(largeContent))}[obstacle == "none"], info.Size(), obstacle)
		})
	}
}
