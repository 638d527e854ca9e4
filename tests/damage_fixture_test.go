//go:build process

package tests

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type damageKind string

const (
	damageDelete   damageKind = "delete"
	damageInvert   damageKind = "invert a byte of"
	damageTruncate damageKind = "truncate"
	damageSwap     damageKind = "swap"
)

var damageKinds = []damageKind{damageDelete, damageInvert, damageTruncate, damageSwap}

// listFiles returns the files under directory, except hidden ones and those that disappear meanwhile.
func listFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err == nil && !entry.IsDir() && !strings.Contains(path[len(directory):], "/.") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// damageFile changes path, if it exists, at a fraction of its size. Other nodes may have
// hard links to the file, which stay intact. A swap exchanges the file with otherPath.
func damageFile(t *testing.T, kind damageKind, path, otherPath string, fraction float64) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	require.NoError(t, errors.Join(err, os.Remove(path), os.WriteFile(path, content, 0o600)))
	_, otherErr := os.Stat(otherPath)
	switch offset := int(fraction * float64(len(content))); {
	case kind == damageInvert && len(content) > 0:
		content[offset] ^= 0xff
		require.NoError(t, os.WriteFile(path, content, 0o600))
	case kind == damageTruncate:
		require.NoError(t, os.Truncate(path, int64(offset)))
	case kind == damageSwap && otherErr == nil && path != otherPath:
		require.NoError(t, errors.Join(os.Rename(path, path+"~"), os.Rename(otherPath, path), os.Rename(path+"~", otherPath)))
	default:
		require.NoError(t, os.Remove(path))
	}
}
