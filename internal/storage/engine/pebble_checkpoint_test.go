package engine

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCheckpointOfADamagedPebbleManifestIsDamage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CreatesPebble = true
	e := openTestEngine(t, options)
	require.NoError(t, ingestChanges(t, e, options.FS, drawChanges(rand.New(rand.NewPCG(7, 0)), 100)))
	names, err := options.FS.List(e.directory)
	require.NoError(t, err)
	name := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") }))
	overwriteFile(t, options.FS, options.FS.PathJoin(e.directory, name), []byte("damaged"), 20)
	require.ErrorIs(t, e.WriteCheckpoint("/checkpoint"), ErrDamaged)
	require.ErrorIs(t, e.GetDamage(), ErrDamaged)
}
