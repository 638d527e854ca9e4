package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A forged table has the ID, the size and the keys of the original, and a valid hash tree.
func TestSwappedTablesAreAManifestMismatchOnlyBesideAForgery(t *testing.T) {
	forged := writeUniformTable(t, vfs.NewMem(), "/table", 9)
	for _, hasEqualKeys := range []bool{true, false} {
		// Tables 1 and 2 are swapped. A forgedNumber of 0 selects no table.
		for _, forgedNumber := range []uint64{0, 1, 3} {
			// The default shape compacts none of these tables.
			options := Options{FS: vfs.NewMem(), Deterministic: true}
			fs, e := options.FS, openTestEngine(t, options)
			for seed := range byte(3) {
				path := fmt.Sprintf("/table-%d", seed)
				if seed == 1 && !hasEqualKeys {
					writer, err := CreateTable(fs, path)
					require.NoError(t, err)
					require.NoError(t, errors.Join(writer.AddRow([]byte(formatKey(2*uniformRowCount)), []byte("value")), writer.Close()))
				} else {
					writeUniformTable(t, fs, path, seed)
				}
				require.NoError(t, e.Ingest(path))
			}
			require.NoError(t, e.Close())
			if forgedNumber != 0 {
				overwriteFile(t, fs, e.getTablePath(forgedNumber), forged, 0)
			}
			first, second := e.getTablePath(1), e.getTablePath(2)
			require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))

			_, err := Open(options, "/store")
			require.ErrorIs(t, err, ErrDamaged)
			require.Equal(t, forgedNumber != 0, IsManifestMismatch(err.Error()), "manifest mismatch with has_equal_keys=%t forged_number=%d: %v", hasEqualKeys, forgedNumber, err)
		}
	}
}

// A forgery beside the swap must stay a manifest mismatch.
func TestOpenRestoresNamesOfSwappedTables(t *testing.T) {
	forged := writeUniformTable(t, vfs.NewMem(), "/table", 9)
	for _, isForged := range []bool{false, true} {
		options := Options{FS: vfs.NewMem(), Deterministic: true, RestoresTableNames: true}
		fs, e := options.FS, openTestEngine(t, options)
		for seed := range byte(3) {
			path := fmt.Sprintf("/table-%d", seed)
			writeUniformTable(t, fs, path, seed)
			require.NoError(t, e.Ingest(path))
		}
		require.NoError(t, e.Close())
		if isForged {
			overwriteFile(t, fs, e.getTablePath(3), forged, 0)
		}
		first, second := e.getTablePath(1), e.getTablePath(2)
		require.NoError(t, errors.Join(fs.Rename(first, "/temporary"), fs.Rename(second, first), fs.Rename("/temporary", second)))

		reopened, err := Open(options, "/store")
		if isForged {
			require.ErrorIs(t, err, ErrDamaged)
			require.True(t, IsManifestMismatch(err.Error()), "error: %v", err)
			continue
		}
		require.NoError(t, err)
		require.NoError(t, reopened.Close())
		// Without the option, Open succeeds only if each file has its original name.
		options.RestoresTableNames = false
		require.NoError(t, openTestEngine(t, options).Close())
	}
}
