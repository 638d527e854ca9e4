package engine

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

func TestOnlyAFailedReadIsDamage(t *testing.T) {
	require.ErrorIs(t, ClassifyParseError(&fs.PathError{Op: "read", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "write", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "open", Err: syscall.EMFILE}), ErrDamaged)
}

func TestIngestReplacesALinkThatWasNotRemoved(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CreatesPebble = true
	e := openTestEngine(t, options)
	require.NoError(t, durable.ReplaceFile(options.FS, options.FS.PathJoin(e.directory, "0"+ingestLinkSuffix), []byte("an earlier input")))
	require.NoError(t, ingestChanges(t, e, options.FS, model{"key": "value"}))
}
