package migrate

import (
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

// Each table error must be a rejected block by its type exactly if release 0.2.0 finds one in its text.
func TestErrorTypesAgreeWithTheTextsOfOldMarkers(t *testing.T) {
	for name, createTable := range map[string]func(vfs.FS, string) (engine.TableWriter, error){"paged": engine.CreateTable, "sstable": engine.CreateSSTable} {
		fs := vfs.NewMem()
		writer, err := createTable(fs, name)
		require.NoError(t, err)
		for index := range 300 {
			require.NoError(t, writer.AddRow(fmt.Appendf(nil, "key-%04d", index), []byte("a value of a row")))
		}
		require.NoError(t, writer.Close())
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		counts := map[bool]int{}
		for offset, original := range content {
			// Pebble searches each large block for an inverted bit, so the data blocks are only sampled.
			if offset < len(content)-700 && offset%499 != 0 {
				continue
			}
			_, err = file.WriteAt([]byte{^original}, int64(offset))
			require.NoError(t, err)
			if damage := engine.VerifyTable(fs, name, func(int) error { return nil }); damage != nil {
				isRejected := ParseDamageMarker(damage.Error()).IsRejectedBlock
				require.Equal(t, isRejected, engine.IsRejectedBlock(damage), "table=%s offset=%d: %v", name, offset, damage)
				counts[isRejected]++
			}
			_, err = file.WriteAt([]byte{original}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		require.Len(t, counts, 2, "table=%s has only one class of errors", name)
	}
}

func TestOldMarkersKeepTheirMeaning(t *testing.T) {
	for content, expected := range map[string]DamageMarker{
		"": {},
		"read table 1.sst: store is damaged: bad magic number":                                      {},
		"read table 1.sst: store is damaged: EOF":                                                   {IsRejectedBlock: true},
		"store is damaged: block belongs to another offset or table":                                {IsRejectedBlock: true},
		"store is damaged: block contradicts the table's hash tree":                                 {IsRejectedBlock: true},
		"store is damaged: pebble: file 000000: block 0/31: crc32c checksum mismatch 1a != 2b":      {IsRejectedBlock: true},
		"store is damaged: block has a wrong checksum; the state was already suspect":               {FollowsDigestMismatch: true},
		"verify state at 3.50: store is damaged: computed digest=12 key_count=1, expected digest=3": {IsDigestMismatch: true},
	} {
		require.Equal(t, expected, ParseDamageMarker(content), content)
	}
}
