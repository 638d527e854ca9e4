package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// testLocation holds one complete backup of a testLedger.
type testLocation struct {
	*testLedger
	directory string
	chunks    []testChunk
}

func newTestLocation(source *testLedger) *testLocation {
	l := &testLocation{source, source.t.TempDir(), source.buildChunks(damageVersions())}
	_, err := source.runBackup(openTestBucket(l.t, l.directory))
	require.NoError(l.t, err)
	return l
}

func (l *testLocation) listPaths(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(l.directory, l.genesis.LedgerID, pattern))
	require.NoError(l.t, err)
	return paths
}

func (l *testLocation) getChunkPath(name ledger.ChunkName) string {
	if !name.IsSealed() {
		return slices.Max(l.listPaths("tails/*"))
	}
	return filepath.Join(l.directory, l.genesis.LedgerID, "ledger", name.String())
}

// replaceChunk deletes the object if content is nil.
func (l *testLocation) replaceChunk(name ledger.ChunkName, content []byte) {
	path := l.getChunkPath(name)
	require.NoError(l.t, os.RemoveAll(path))
	if content != nil {
		require.NoError(l.t, os.WriteFile(path, content, 0o600))
	}
}

func invertByte(content []byte, offset int) []byte {
	content = slices.Clone(content)
	content[offset] ^= 0xff
	return content
}

func TestBackupRepairsEachKindOfDamageInEachChunk(t *testing.T) {
	source := newTestLedger(t).extendLedger(14, 'a')
	chunks, forged := source.buildChunks(damageVersions()), newTestLedger(t).extendLedger(14, 'b').buildChunks(damageVersions())
	for index, chunk := range chunks {
		damaged := map[string][]byte{
			"missing": nil, "empty": {}, "truncated": chunk.content[:len(chunk.content)-1], "header": invertByte(chunk.content, 40),
			"middle": invertByte(chunk.content, len(chunk.content)/2), "swapped": chunks[(index+1)%len(chunks)].content,
		}
		// At the end of the location, a chunk of another history is a fork.
		if index < len(chunks)-2 {
			damaged["forged"] = forged[index].content
		}
		for kind, content := range damaged {
			location := newTestLocation(source)
			location.replaceChunk(chunk.name, content)
			current := source.extendLedger(index%2*4, 'a')
			_, err := current.runBackup(openTestBucket(t, location.directory))
			require.NoError(t, err, "%s %s", kind, chunk.name)
			for _, expected := range current.buildChunks(damageVersions()) {
				actual, err := os.ReadFile(location.getChunkPath(expected.name))
				require.NoError(t, err)
				require.Equal(t, expected.content, actual, "%s %s", kind, chunk.name)
			}
			if content != nil {
				evidence, err := os.ReadFile(location.listPaths("damaged/*/*")[0])
				require.NoError(t, err)
				require.Equal(t, content, evidence)
			}
		}
	}
}

func TestBackupMovesAStrayChunkAway(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	name, expected := location.chunks[1].name, location.listPaths("ledger/*")
	for _, stray := range []ledger.ChunkName{
		{FirstVersion: name.FirstVersion + 1, LastVersion: name.LastVersion},
		{FirstVersion: name.FirstVersion, LastVersion: name.LastVersion - 1},
		{FirstVersion: name.FirstVersion + 1, LastVersion: name.LastVersion + 1},
	} {
		location.replaceChunk(stray, location.chunks[1].content)
		result, err := location.runBackup(openTestBucket(t, location.directory))
		require.NoError(t, err)
		require.Equal(t, 1, result.RepairCount)
		require.Equal(t, expected, location.listPaths("ledger/*"))
	}
}

func TestBackupRefusesAnotherHistory(t *testing.T) {
	for _, commonCount := range []int{0, 5, 13} {
		common := newTestLedger(t).extendLedger(commonCount, 'a')
		location := newTestLocation(common.extendLedger(14-commonCount, 'a'))
		expected := location.listPaths("*/*")
		for _, totalCount := range []int{13, 14, 30} {
			_, err := common.extendLedger(totalCount-commonCount, 'b').runBackup(openTestBucket(t, location.directory))
			require.ErrorIs(t, err, archive.ErrOtherHistory)
			require.Equal(t, expected, location.listPaths("*/*"))
		}
	}
}

func TestRestoreNeverEndsSilentlyAtDamage(t *testing.T) {
	source := newTestLedger(t).extendLedger(14, 'a')
	chunks := source.buildChunks(damageVersions())
	tail := chunks[len(chunks)-1]
	for kind, damage := range map[string]func(*testLocation){
		"missing tail": func(l *testLocation) { l.replaceChunk(tail.name, nil) },
		"tail ends at a frame": func(l *testLocation) {
			l.replaceChunk(tail.name, tail.content[:len(tail.content)-len(source.frames[len(source.frames)-1])])
			require.NoError(t, os.Remove(l.listPaths("runs/*")[0]))
		},
		"missing chunk": func(l *testLocation) { l.replaceChunk(chunks[2].name, nil) },
		"damaged chunk": func(l *testLocation) { l.replaceChunk(chunks[2].name, invertByte(chunks[2].content, 2000)) },
		"forged chunk": func(l *testLocation) {
			l.replaceChunk(chunks[2].name, newTestLedger(t).extendLedger(6, 'a').extendLedger(8, 'b').buildChunks(damageVersions())[2].content)
		},
	} {
		location := newTestLocation(source)
		damage(location)
		_, err := source.runRestore(location.directory, 0)
		require.ErrorContains(t, err, "--to ", kind)
		result, err := source.runRestore(location.directory, 45)
		require.NoError(t, err, kind)
		require.Equal(t, source.computeRoot(45).String(), result.Parent.TreeRoot)
		require.NotEmpty(t, result.Warnings, kind)
	}
}

func TestRestoreNeedsNoHeaderFooterOrDescription(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	for _, chunk := range location.chunks {
		content := invertByte(chunk.content, 40)
		if chunk.name.IsSealed() {
			content = content[:len(content)-20]
		}
		location.replaceChunk(chunk.name, content)
	}
	description := location.listPaths("archive.json")[0]
	require.NoError(t, errors.Join(os.Remove(description), os.WriteFile(description, []byte("{"), 0o600)))
	result, err := location.runRestore(location.directory, 0)
	require.NoError(t, err)
	require.Equal(t, location.computeRoot(140).String(), result.Parent.TreeRoot)
	require.Empty(t, result.Warnings)
}

func TestRestoreRefusesOverlappingHistories(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	location.replaceChunk(ledger.ChunkName{FirstVersion: 1, LastVersion: 20}, location.chunks[0].content)
	_, err := location.runRestore(location.directory, 0)
	require.ErrorIs(t, err, archive.ErrOtherHistory)
}
