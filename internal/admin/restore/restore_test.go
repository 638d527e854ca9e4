package restore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func newDryRun(l *ledgerfixture.Ledger) Target {
	return Target{OutputDirectory: filepath.Join(l.T.TempDir(), "cluster"), DryRun: true}
}

func runRestore(l *ledgerfixture.Ledger, location string, version ledger.Version) (*Result, error) {
	return Run(l.T.Context(), Options{Target: newDryRun(l), Bucket: ledgerfixture.OpenBucket(l.T, location), Genesis: l.Genesis, Version: version})
}

func TestRestoreNeverEndsSilentlyAtDamage(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	tail := chunks[len(chunks)-1]
	for kind, damage := range map[string]func(*ledgerfixture.Location){
		"missing tail": func(l *ledgerfixture.Location) { l.ReplaceChunk(tail.Name, nil) },
		"tail ends at a frame": func(l *ledgerfixture.Location) {
			l.ReplaceChunk(tail.Name, tail.Content[:len(tail.Content)-len(source.Frames[len(source.Frames)-1])])
			require.NoError(t, os.Remove(l.ListPaths("runs/*")[0]))
		},
		"missing chunk": func(l *ledgerfixture.Location) { l.ReplaceChunk(chunks[2].Name, nil) },
		"damaged chunk": func(l *ledgerfixture.Location) {
			l.ReplaceChunk(chunks[2].Name, ledgerfixture.InvertByte(chunks[2].Content, 2000))
		},
		"forged chunk": func(l *ledgerfixture.Location) {
			l.ReplaceChunk(chunks[2].Name, ledgerfixture.New(t).ExtendLedger(6, 'a').ExtendLedger(8, 'b').BuildChunks(ledgerfixture.DamageVersions())[2].Content)
		},
	} {
		location := ledgerfixture.NewLocation(source)
		damage(location)
		_, err := runRestore(source, location.Directory, 0)
		require.ErrorContains(t, err, "--to ", kind)
		result, err := runRestore(source, location.Directory, 45)
		require.NoError(t, err, kind)
		require.Equal(t, source.ComputeRoot(45).String(), result.Parent.TreeRoot)
		require.NotEmpty(t, result.Warnings, kind)
	}
}

func TestRestoreNeedsNoHeaderFooterOrDescription(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	for _, chunk := range location.Chunks {
		content := ledgerfixture.InvertByte(chunk.Content, 40)
		if chunk.Name.IsSealed() {
			content = content[:len(content)-20]
		}
		location.ReplaceChunk(chunk.Name, content)
	}
	description := location.ListPaths("archive.json")[0]
	require.NoError(t, errors.Join(os.Remove(description), os.WriteFile(description, []byte("{"), 0o600)))
	result, err := runRestore(location.Ledger, location.Directory, 0)
	require.NoError(t, err)
	require.Equal(t, location.ComputeRoot(140).String(), result.Parent.TreeRoot)
	require.Empty(t, result.Warnings)
}

func TestRestoreRefusesOverlappingHistories(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	location.ReplaceChunk(ledger.ChunkName{FirstVersion: 1, LastVersion: 20}, location.Chunks[0].Content)
	_, err := runRestore(location.Ledger, location.Directory, 0)
	require.ErrorIs(t, err, archive.ErrOtherHistory)
}
