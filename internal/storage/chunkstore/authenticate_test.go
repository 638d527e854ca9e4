package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// forgeChunk returns the chunk name with another salt at version, and with valid checksums, block hashes and root.
func (f *fixture) forgeChunk(t *testing.T, name ledger.ChunkName, version ledger.Version) []byte {
	t.Helper()
	original := f.open
	if name.IsSealed() {
		original, _, _ = f.OpenChunk(name.FirstVersion)
	}
	header, err := f.genesis.ParseChunkHeader(f.getFile(original), name.FirstVersion)
	require.NoError(t, err)
	builder, content := ledger.NewChunkBuilder(f.genesis, &header), header.AppendEncoding(nil, f.genesis)
	for next := name.FirstVersion; next <= name.LastVersion || !name.IsSealed() && int(next) <= len(f.frames); next++ {
		frame := f.frames[next-1]
		if next == version {
			var record ledger.Record
			require.NoError(t, record.DecodeBody(frame[ledger.FrameHeaderBytes:]))
			record.Salt++
			frame = record.AppendFrame(nil)
		}
		require.NoError(t, builder.AddFrame(frame))
		content = append(content, frame...)
	}
	if name.IsSealed() {
		content = builder.AppendFooter(content)
	}
	return content
}

func (f *fixture) restoreFooter(name ledger.ChunkName, forged []byte) []byte {
	footerOffset := len(forged) - int(ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion))
	return slices.Concat(forged[:footerOffset], f.getFile(name)[footerOffset:])
}

// readInEveryWay requires that each read of version is right or fails, and returns the failures.
func (f *fixture) readInEveryWay(t *testing.T, store *Store, reader *RecordReader, version ledger.Version) (failures []error) {
	t.Helper()
	checkResult := func(expected, actual any, err error) {
		if err != nil {
			failures = append(failures, err)
		} else {
			require.Equal(t, expected, actual, "version %d", version)
		}
	}
	bodies, err := readBodies(reader, version, version)
	checkResult([][]byte{f.frames[version-1][ledger.FrameHeaderBytes:]}, bodies, err)
	frame, err := store.ReadFrames(version, 1)
	checkResult(f.frames[version-1], frame, err)
	root, err := store.GetRootHash(version)
	checkResult(f.tree.HashAt(uint64(version)), root[:], err)
	expected, _ := f.tree.InclusionProof(uint64(version-1), uint64(len(f.frames)))
	actual, err := store.ProveInclusion(version, ledger.Version(len(f.frames)))
	checkResult(expected, actual, err)
	if version < f.open.FirstVersion {
		name, _, _ := f.OpenChunk(version)
		var content []byte
		stream, err := store.OpenChunkFile(name.FirstVersion)
		if err == nil {
			content, err = io.ReadAll(stream)
			require.NoError(t, stream.Close())
		}
		require.True(t, bytes.HasPrefix(f.getFile(name), content), "chunk %s", name)
		checkResult(len(f.getFile(name)), len(content), err)
	}
	return failures
}

// recordingArchive serves the files of a fixture.
type recordingArchive struct {
	fixture
	openCount int
	damaged   map[ledger.ChunkName]bool
}

func newRecordingArchive(f *fixture) *recordingArchive {
	archive := &recordingArchive{fixture: *f, damaged: map[ledger.ChunkName]bool{}}
	archive.files, archive.sealed = maps.Clone(f.files), slices.Clone(f.sealed)
	return archive
}

func (a *recordingArchive) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	a.openCount++
	return a.fixture.OpenChunk(version)
}

func (a *recordingArchive) ReportDamage(name ledger.ChunkName, _ error) {
	a.damaged[name] = true
}

func TestForgedChunkIsNeverReturned(t *testing.T) {
	// A block spans several chunks; a chunk has several blocks; a block exceeds windowBytes, and an index has several pages.
	for chunkSizeBytes, f := range map[int]*fixture{1 << 10: newFixture(t, 1<<10, 300, 1), 16 << 10: newFixture(t, 16<<10, 1300, 1), 1 << 20: newLargeFixture(t)} {
		for seed := range uint64(24) {
			isPruned, isReadBefore, keepsFooter := seed&1 != 0, seed&2 != 0, seed&4 != 0
			t.Run(fmt.Sprintf("size=%d/seed=%d", chunkSizeBytes, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				version := 2 + ledger.Version(random.Uint64N(uint64(f.open.FirstVersion-2)))
				name, _, _ := f.OpenChunk(version)
				forged := f.forgeChunk(t, name, version)
				if keepsFooter {
					forged = f.restoreFooter(name, forged)
				}
				fs, archive := f.copyFiles(t), newRecordingArchive(f)
				store := f.openStore(t, fs)
				reader := store.NewRecordReader()
				defer reader.Close()
				if store.SetArchive(archive); isPruned {
					require.NoError(t, store.Prune(f.open.FirstVersion))
				}
				// The bytes change in place, under the reader's open file.
				archive.files[name.String()] = bytes.Clone(f.getFile(name))
				overwriteChunk := func(content []byte) {
					if copy(archive.getFile(name), content); !isPruned {
						file, err := fs.OpenReadWrite(store.getChunkPath(name), writeCategory)
						require.NoError(t, err)
						_, err = file.WriteAt(bytes.Clone(content), 0)
						require.NoError(t, errors.Join(err, file.Close()))
					}
				}
				if isReadBefore {
					require.Empty(t, f.readInEveryWay(t, store, reader, version))
				}

				overwriteChunk(forged)
				failures := f.readInEveryWay(t, store, reader, version)
				require.NotEmpty(t, failures)
				for range 4 {
					failures = append(failures, f.readInEveryWay(t, store, reader, ledger.Version(1+random.IntN(len(f.frames))))...)
				}
				if isPruned {
					require.Equal(t, map[ledger.ChunkName]bool{name: true}, archive.damaged)
				} else {
					failures = append(failures, store.VerifyChunk(name.FirstVersion, nil))
				}
				for _, err := range failures {
					require.Equal(t, isPruned, errors.Is(err, ErrArchiveUnavailable) && !isDamage(err), err)
					if !isPruned {
						require.Error(t, requireDamage(t, err, name).Err)
					}
				}
				require.ErrorIs(t, store.AuthenticateCopy(name, bytes.NewReader(forged)), ErrInvalidCopy)
				require.NoError(t, store.AuthenticateCopy(name, bytes.NewReader(f.getFile(name))))

				overwriteChunk(f.getFile(name))
				reader.Close()
				require.Empty(t, f.readInEveryWay(t, store, reader, version))
			})
		}
	}
}

func newLargeFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixtureWithLargeValues(t, 1<<20, 18_000, 1, func(version int) int {
		if version%2000 < 4 {
			return windowBytes / 2
		}
		return 0
	})
}

func TestForgedRecordInALargeBlockIsNeverReturned(t *testing.T) {
	f := newLargeFixture(t)
	for _, version := range []ledger.Version{1999, 2000, 2004} {
		fs, name := f.copyFiles(t), f.sealed[0]
		store := f.openStore(t, fs)
		_, err := store.ReadFrames(version, 1)
		require.NoError(t, err)
		forged := f.forgeChunk(t, name, version)
		writeFile(t, fs, name.String(), f.restoreFooter(name, forged))
		_, err = store.ReadFrames(version, 1)
		require.ErrorContains(t, requireDamage(t, err, name), "Merkle tree")
	}
}

func TestForgedOpenChunkIsDetected(t *testing.T) {
	f := newFixture(t, 16<<10, 340, 1)
	for _, version := range []ledger.Version{f.open.FirstVersion, 300, 340} {
		fs := f.copyFiles(t)
		running := f.openStore(t, fs)
		writeFile(t, fs, f.open.String(), f.forgeChunk(t, f.open, version))
		_, err := running.ReadFrames(version, 1)
		require.ErrorContains(t, requireDamage(t, err, f.open), "Merkle tree")

		// After a restart the tree comes from the forged file, and contradicts both a signed root and the log.
		restarted := f.openStore(t, fs)
		root, err := restarted.GetRootHash(version)
		require.NoError(t, err)
		require.NotEqual(t, f.tree.HashAt(uint64(version)), root[:])
		require.NoError(t, restarted.AppendFrames(f.joinFrames(100, int(version)-1)))
		require.ErrorIs(t, restarted.AppendFrames(f.joinFrames(int(version)-1, 340)), ErrDiverged)
	}
}

func TestRecoveredRecordsAreConfirmedByTheirReplay(t *testing.T) {
	f := newFixture(t, 4<<10, 100, 1)
	store := f.openStore(t, f.copyFiles(t))
	for _, replayedCount := range []int{1, 60, 100} {
		require.NoError(t, store.AppendFrames(f.joinFrames(0, replayedCount)))
		frames, err := store.ReadConfirmedFrames(1, 1<<20)
		require.NoError(t, err)
		require.Equal(t, f.joinFrames(0, replayedCount), frames)
	}
}

func TestOverlappingArchivedChunkIsReported(t *testing.T) {
	f := newFixture(t, 16<<10, 1300, 1)
	for version := f.sealed[1].FirstVersion; version < f.sealed[1].LastVersion; version++ {
		store, archive := f.openStore(t, f.copyFiles(t)), newRecordingArchive(f)
		name := ledger.ChunkName{FirstVersion: f.sealed[1].FirstVersion, LastVersion: version}
		archive.sealed, archive.files[name.String()] = slices.Insert(archive.sealed, 1, name), f.forgeChunk(t, name, version)
		store.SetArchive(archive)
		require.NoError(t, store.Prune(f.open.FirstVersion))
		_, err := store.ReadFrames(version, 1)
		require.ErrorIs(t, err, ErrArchiveUnavailable)
		require.NotEmpty(t, archive.damaged)
		require.Error(t, store.AuthenticateCopy(name, bytes.NewReader(archive.getFile(name))))
	}
}

func TestForgedTimeInAHeaderIsDetected(t *testing.T) {
	f := newFixture(t, 2048, 200, 1)
	fs, name := f.copyFiles(t), f.sealed[2]
	header, err := f.genesis.ParseChunkHeader(f.getFile(name), name.FirstVersion)
	require.NoError(t, err)
	header.PreviousTime++
	forged := header.AppendEncoding(nil, f.genesis)
	writeFile(t, fs, name.String(), append(forged, f.getFile(name)[len(forged):]...))
	store := f.openStore(t, fs)
	require.NoError(t, store.VerifyChunk(f.sealed[1].FirstVersion, nil))
	_, headerErr := store.ReadChunkHeader(name.FirstVersion)
	_, streamErr := store.OpenChunkFile(name.FirstVersion)
	for _, err := range []error{headerErr, streamErr, store.VerifyChunk(name.FirstVersion, nil)} {
		require.ErrorContains(t, requireDamage(t, err, name), "the header follows record")
	}
}

func TestReadOpensALogarithmicNumberOfChunks(t *testing.T) {
	f := newFixture(t, 1<<10, 10_000, 1)
	require.Greater(t, len(f.sealed), 1000)
	fs := f.copyFiles(t)
	require.NoError(t, f.openStore(t, fs).Prune(f.open.FirstVersion))
	for version := ledger.Version(1); version < f.open.FirstVersion; version += 97 {
		store, archive := f.openStore(t, fs), newRecordingArchive(f)
		store.SetArchive(archive)
		for _, maxOpenCount := range []int{bits.Len(uint(len(f.sealed))) + 2, 1} {
			archive.openCount = 0
			frame, err := store.ReadFrames(version, 1)
			require.NoError(t, err)
			require.Equal(t, f.frames[version-1], frame)
			require.LessOrEqual(t, archive.openCount, maxOpenCount)
		}
	}
}
