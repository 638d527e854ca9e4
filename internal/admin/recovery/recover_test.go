package recovery

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func runRecover(l *ledgerfixture.Ledger, options Options, survivors ...[]ledgerfixture.Chunk) (*Result, error) {
	options.OutputDirectory, options.DryRun, options.Genesis = newDryRun(l).OutputDirectory, true, l.Genesis
	for _, chunks := range survivors {
		options.Directories = append(options.Directories, l.WriteSurvivor(chunks))
	}
	return Run(l.T.Context(), options)
}

func TestRecoverNeedsEachRecordOnOnlyOneSurvivor(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		damaged := make([][]ledger.Version, 3)
		for version := range source.GetLastVersion() {
			for _, index := range random.Perm(3)[:random.IntN(3)] {
				damaged[index] = append(damaged[index], version+1)
			}
		}
		var survivors [][]ledgerfixture.Chunk
		for _, versions := range damaged {
			survivors = append(survivors, source.BuildChunks(ledgerfixture.DamageVersions(versions...)))
		}
		result, err := runRecover(source, Options{}, survivors...)
		require.NoError(t, err, seed)
		require.Equal(t, source.ComputeRoot(141).String(), result.Parent.TreeRoot)
		require.EqualValues(t, 14*9, result.Parent.KeyCount)
	}
}

func TestRecoverNeverEndsSilentlyAtDamage(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(15, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	open := chunks[len(chunks)-1].Name.FirstVersion
	for _, version := range []ledger.Version{50, open - 1, open, open + 1, 150} {
		damaged := source.BuildChunks(ledgerfixture.DamageVersions(version))
		_, err := runRecover(source, Options{}, damaged)
		require.ErrorContains(t, err, "--accept-loss", version)
		result, err := runRecover(source, Options{AcceptLoss: true}, damaged)
		require.NoError(t, err, version)
		require.Equal(t, source.ComputeRoot(version-1).String(), result.Parent.TreeRoot)
		require.Contains(t, result.Warnings[0], "are lost")
	}
}

func TestRecoverPassesOverARecordWithAForgedChecksum(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	other := ledgerfixture.New(t).ExtendLedger(14, 'b')
	forged := source.BuildChunks(func(version ledger.Version, frame []byte) []byte {
		return map[bool][]byte{true: other.Frames[version-1], false: frame}[version == 35]
	})
	_, err := runRecover(source, Options{}, forged)
	require.Error(t, err)
	result, err := runRecover(source, Options{}, forged, source.BuildChunks(ledgerfixture.DamageVersions()))
	require.NoError(t, err)
	require.Equal(t, source.ComputeRoot(141).String(), result.Parent.TreeRoot)
}

func TestRecoverJoinsAPrunedSurvivorWithABackup(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(10, 'a'))
	source := location.ExtendLedger(10, 'a')
	pruned := source.BuildChunks(ledgerfixture.DamageVersions())[3:]
	_, err := runRecover(source, Options{}, pruned)
	require.ErrorContains(t, err, "--history")
	result, err := runRecover(source, Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{ledgerfixture.OpenBucket(t, location.Directory)}}}, pruned)
	require.NoError(t, err)
	require.Equal(t, source.ComputeRoot(201).String(), result.Parent.TreeRoot)
	require.EqualValues(t, 20*9, result.Parent.KeyCount)
}

func TestRecoverReadsDetachedChunks(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(20, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	directory := source.WriteSurvivor(chunks[3:])
	require.NoError(t, os.Rename(filepath.Join(source.WriteSurvivor(chunks[:3]), "ledger"), filepath.Join(directory, "ledger.detached")))
	result, err := recoverDirectories(source, Options{}, directory)
	require.NoError(t, err, "the replay lacks the detached records")
	require.Equal(t, source.ComputeRoot(201).String(), result.Parent.TreeRoot)
	require.Zero(t, result.Parent.FirstVersion, "the new ledger lacks the detached records")
}

// Without a forged checksum, no content of the preferred copy changes what is read.
func FuzzReadChunk(f *testing.F) {
	source := ledgerfixture.New(f).ExtendLedger(2, 'a')
	intact := source.BuildChunks(ledgerfixture.DamageVersions())[0]
	f.Add(intact.Content)
	f.Add(source.BuildChunks(ledgerfixture.DamageVersions(1, 7))[0].Content)
	f.Fuzz(func(t *testing.T, content []byte) {
		copies := ledgercopy.Reader{Genesis: source.Genesis}
		var frames [][]byte
		for _, content := range [][]byte{content, intact.Content} {
			copies.AddCopies(ledgercopy.NewStoredCopy(intact.Name, 0, "copy", func() (*io.SectionReader, error) {
				return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
			}))
			frames = nil
			_, err := copies.ReadChunk(t.Context(), &ledger.ChunkHeader{}, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) error {
				frames = append(frames, slices.Clone(frame))
				return nil
			})
			require.NoError(t, err)
		}
		require.Equal(t, source.Frames, frames)
	})
}
