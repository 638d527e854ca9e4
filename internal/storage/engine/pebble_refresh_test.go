package engine

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTablesThatPebbleCompactedAreReleasedWithoutAnIngest(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CreatesPebble = true
	e := openTestEngine(t, options)
	for _, value := range []string{"old", "new"} {
		require.NoError(t, ingestChanges(t, e, options.FS, model{"key": value}))
	}
	require.Equal(t, 2, e.CountDescriptors())
	require.NoError(t, e.pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Eventually(t, func() bool { return e.CountDescriptors() == 1 }, time.Minute, time.Millisecond)
	view := e.AcquireView()
	defer view.Release()
	require.Equal(t, model{"key": "new"}, readModel(t, view, KeyRange{}))
}

// After a successful Ingest the store drops its memtable, so a view without the table would give old rows.
func TestIngestFailsIfTheViewCannotOpenItsTable(t *testing.T) {
	for _, openError := range []error{syscall.EMFILE, os.ErrNotExist} {
		for _, createsPebble := range []bool{false, true} {
			memory := vfs.NewMem()
			var isFailing atomic.Bool
			options := newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, TableSuffix) {
					return openError
				}
				return nil
			})))
			options.CreatesPebble = createsPebble
			e := openTestEngine(t, options)
			isFailing.Store(true)
			err := ingestChanges(t, e, memory, model{"key": "value"})
			require.ErrorIs(t, err, openError)
			require.Equal(t, errors.Is(openError, os.ErrNotExist), errors.Is(err, ErrDamaged))
			require.ErrorIs(t, errors.Join(e.GetDamage(), e.GetWriteFailure()), openError)
		}
	}
}
