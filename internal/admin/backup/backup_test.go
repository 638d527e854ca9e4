package backup_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestBackupRepairsEachKindOfDamageInEachChunk(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	chunks, forged := source.BuildChunks(ledgerfixture.DamageVersions()), ledgerfixture.New(t).ExtendLedger(14, 'b').BuildChunks(ledgerfixture.DamageVersions())
	for index, chunk := range chunks {
		damaged := map[string][]byte{
			"missing": nil, "empty": {}, "truncated": chunk.Content[:len(chunk.Content)-1], "header": ledgerfixture.InvertByte(chunk.Content, 40),
			"middle": ledgerfixture.InvertByte(chunk.Content, len(chunk.Content)/2), "swapped": chunks[(index+1)%len(chunks)].Content,
		}
		// At the end of the location, a chunk of another history is a fork.
		if index < len(chunks)-2 {
			damaged["forged"] = forged[index].Content
		}
		for kind, content := range damaged {
			location := ledgerfixture.NewLocation(source)
			location.ReplaceChunk(chunk.Name, content)
			current := source.ExtendLedger(index%2*4, 'a')
			_, err := current.RunBackup(ledgerfixture.OpenBucket(t, location.Directory))
			require.NoError(t, err, "%s %s", kind, chunk.Name)
			for _, expected := range current.BuildChunks(ledgerfixture.DamageVersions()) {
				actual, err := os.ReadFile(location.GetChunkPath(expected.Name))
				require.NoError(t, err)
				require.Equal(t, expected.Content, actual, "%s %s", kind, chunk.Name)
			}
			if content != nil {
				evidence, err := os.ReadFile(location.ListPaths("damaged/*/*")[0])
				require.NoError(t, err)
				require.Equal(t, content, evidence)
			}
		}
	}
}

func TestBackupMovesAStrayChunkAway(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	name, expected := location.Chunks[1].Name, location.ListPaths("ledger/*")
	for _, stray := range []ledger.ChunkName{
		{FirstVersion: name.FirstVersion + 1, LastVersion: name.LastVersion},
		{FirstVersion: name.FirstVersion, LastVersion: name.LastVersion - 1},
		{FirstVersion: name.FirstVersion + 1, LastVersion: name.LastVersion + 1},
	} {
		location.ReplaceChunk(stray, location.Chunks[1].Content)
		result, err := location.RunBackup(ledgerfixture.OpenBucket(t, location.Directory))
		require.NoError(t, err)
		require.Equal(t, 1, result.RepairCount)
		require.Equal(t, expected, location.ListPaths("ledger/*"))
	}
}

func TestBackupRefusesAnotherHistory(t *testing.T) {
	for _, commonCount := range []int{0, 5, 13} {
		common := ledgerfixture.New(t).ExtendLedger(commonCount, 'a')
		location := ledgerfixture.NewLocation(common.ExtendLedger(14-commonCount, 'a'))
		expected := location.ListPaths("*/*")
		for _, totalCount := range []int{13, 14, 30} {
			_, err := common.ExtendLedger(totalCount-commonCount, 'b').RunBackup(ledgerfixture.OpenBucket(t, location.Directory))
			require.ErrorIs(t, err, archive.ErrOtherHistory)
			require.Equal(t, expected, location.ListPaths("*/*"))
		}
	}
}
