package backup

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

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func (l *testLedger) runRecover(options RecoverOptions, survivors ...[]testChunk) (*RecoverResult, error) {
	options.OutputDirectory, options.DryRun, options.Genesis = l.newDryRun().OutputDirectory, true, l.genesis
	for _, chunks := range survivors {
		options.Directories = append(options.Directories, l.writeSurvivor(chunks))
	}
	return Recover(l.t.Context(), options)
}

func TestRecoverNeedsEachRecordOnOnlyOneSurvivor(t *testing.T) {
	source := newTestLedger(t).extendLedger(14, 'a')
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		damaged := make([][]ledger.Version, 3)
		for version := range source.getLastVersion() {
			for _, index := range random.Perm(3)[:random.IntN(3)] {
				damaged[index] = append(damaged[index], version+1)
			}
		}
		var survivors [][]testChunk
		for _, versions := range damaged {
			survivors = append(survivors, source.buildChunks(damageVersions(versions...)))
		}
		result, err := source.runRecover(RecoverOptions{}, survivors...)
		require.NoError(t, err, seed)
		require.Equal(t, source.computeRoot(141).String(), result.Parent.TreeRoot)
		require.EqualValues(t, 14*9, result.Parent.KeyCount)
	}
}

func TestRecoverNeverEndsSilentlyAtDamage(t *testing.T) {
	source := newTestLedger(t).extendLedger(15, 'a')
	chunks := source.buildChunks(damageVersions())
	open := chunks[len(chunks)-1].name.FirstVersion
	for _, version := range []ledger.Version{50, open - 1, open, open + 1, 150} {
		damaged := source.buildChunks(damageVersions(version))
		_, err := source.runRecover(RecoverOptions{}, damaged)
		require.ErrorContains(t, err, "--accept-loss", version)
		result, err := source.runRecover(RecoverOptions{AcceptLoss: true}, damaged)
		require.NoError(t, err, version)
		require.Equal(t, source.computeRoot(version-1).String(), result.Parent.TreeRoot)
		require.Contains(t, result.Warnings[0], "are lost")
	}
}

func TestRecoverPassesOverARecordWithAForgedChecksum(t *testing.T) {
	source := newTestLedger(t).extendLedger(14, 'a')
	other := newTestLedger(t).extendLedger(14, 'b')
	forged := source.buildChunks(func(version ledger.Version, frame []byte) []byte {
		return map[bool][]byte{true: other.frames[version-1], false: frame}[version == 35]
	})
	_, err := source.runRecover(RecoverOptions{}, forged)
	require.Error(t, err)
	result, err := source.runRecover(RecoverOptions{}, forged, source.buildChunks(damageVersions()))
	require.NoError(t, err)
	require.Equal(t, source.computeRoot(141).String(), result.Parent.TreeRoot)
}

func TestRecoverJoinsAPrunedSurvivorWithABackup(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(10, 'a'))
	source := location.extendLedger(10, 'a')
	pruned := source.buildChunks(damageVersions())[3:]
	_, err := source.runRecover(RecoverOptions{}, pruned)
	require.ErrorContains(t, err, "--history")
	result, err := source.runRecover(RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{openTestBucket(t, location.directory)}}}, pruned)
	require.NoError(t, err)
	require.Equal(t, source.computeRoot(201).String(), result.Parent.TreeRoot)
	require.EqualValues(t, 20*9, result.Parent.KeyCount)
}

func TestRecoverReadsDetachedChunks(t *testing.T) {
	source := newTestLedger(t).extendLedger(20, 'a')
	chunks := source.buildChunks(damageVersions())
	directory := source.writeSurvivor(chunks[3:])
	require.NoError(t, os.Rename(filepath.Join(source.writeSurvivor(chunks[:3]), "ledger"), filepath.Join(directory, "ledger.detached")))
	result, err := source.recoverDirectories(RecoverOptions{}, directory)
	require.NoError(t, err, "the replay lacks the detached records")
	require.Equal(t, source.computeRoot(201).String(), result.Parent.TreeRoot)
	require.Zero(t, result.Parent.FirstVersion, "the new ledger lacks the detached records")
}

// Without a forged checksum, no content of the preferred copy changes what is read.
func FuzzReadChunk(f *testing.F) {
	source := newTestLedger(f).extendLedger(2, 'a')
	intact := source.buildChunks(damageVersions())[0]
	f.Add(intact.content)
	f.Add(source.buildChunks(damageVersions(1, 7))[0].content)
	f.Fuzz(func(t *testing.T, content []byte) {
		copies := ledgerCopies{genesis: source.genesis}
		var frames [][]byte
		for _, content := range [][]byte{content, intact.content} {
			copies.addCopies(newStoredCopy(intact.name, 0, "copy", func() (*io.SectionReader, error) {
				return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
			}))
			frames = nil
			_, err := copies.readChunk(t.Context(), &ledger.ChunkHeader{}, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) error {
				frames = append(frames, slices.Clone(frame))
				return nil
			})
			require.NoError(t, err)
		}
		require.Equal(t, source.frames, frames)
	})
}
