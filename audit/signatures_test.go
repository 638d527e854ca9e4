package audit

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func readSignedVersions(t *testing.T, source Source, options SignatureOptions, versions Range) (visited []ledger.Version, coverage Coverage, err error) {
	options.ReportCoverage = func(reported Coverage) { coverage = reported }
	source.Signatures = &options
	err = source.ReadRecords(t.Context(), versions, func(record *ledger.Record) error {
		require.NotEqual(t, "forge", string(record.Principal))
		visited = append(visited, record.ID.Version)
		return nil
	})
	return visited, coverage, err
}

func listVersions(first, last ledger.Version) (versions []ledger.Version) {
	for version := first; version <= last; version++ {
		versions = append(versions, version)
	}
	return versions
}

// generateChangedLedger returns a ledger whose first voters have lost their majority, with an unsigned tail.
func generateChangedLedger(t *testing.T) (*changingLedger, *VerifyResult) {
	l := newChangingLedger(t)
	for _, change := range []func(*ledger.Membership){l.addLearner, promoteLastMember, removeFirstMember} {
		l.changeMembers(change)
	}
	l.appendWrites(20)
	result, err := l.verifyDirectory(l.writeDirectory())
	require.NoError(t, err)
	return l, result
}

func TestReadRecordsReturnsTheSignedPartOfAnyRange(t *testing.T) {
	l, verified := generateChangedLedger(t)
	source := Source{Directory: l.writeDirectory()}
	for range 200 {
		from := 1 + ledger.Version(l.random.IntN(len(l.records)))
		versions := Range{From: from, To: from + ledger.Version(l.random.IntN(60))}
		options, last := SignatureOptions{}, min(versions.To, verified.SignedVersion)
		if l.random.IntN(3) == 0 {
			options, last = SignatureOptions{Genesis: l.genesis, IncludeUnsigned: true}, min(versions.To, l.getLastVersion())
		}
		actual, coverage, err := readSignedVersions(t, source, options, versions)
		if from > verified.SignedVersion && err != nil {
			require.ErrorIs(t, err, ErrUnsigned)
			require.Empty(t, actual)
			continue
		}
		require.NoError(t, err, "%+v", versions)
		require.Equal(t, listVersions(from, last), actual, "%+v", versions)
		require.Len(t, listVersions(max(from, verified.SignedVersion+2), min(versions.To, l.getLastVersion())), int(coverage.UnsignedCount), "%+v", versions)
	}
}

// A forger alters one transaction, recomputes every checksum, and may remove any suffix.
func TestNoReaderReturnsAnAlteredRecord(t *testing.T) {
	for seed := range byte(60) {
		l := generateLedger(t, seed, 80)
		forged := l.findRecord(ledger.KindTransaction, ledger.Version(2+l.random.IntN(70)))
		forged.Principal, forged.Writes[0].Key = []byte("forge"), []byte("forge")
		l.records = l.records[:int(forged.ID.Version)+l.random.IntN(len(l.records)-int(forged.ID.Version))]
		source := Source{Directory: l.writeDirectory()}
		versions := Range{From: ledger.Version(l.random.IntN(int(forged.ID.Version) + 1)), To: forged.ID.Version * ledger.Version(seed%2)}

		_, coverage, err := readSignedVersions(t, source, SignatureOptions{}, versions)
		require.True(t, err != nil || coverage.UnsignedCount > 0, "seed %d", seed)
		var output bytes.Buffer
		_ = source.Export(t.Context(), ExportOptions{Range: versions}, &output)
		_, _ = source.Replay(t.Context(), ReplayOptions{To: versions.To, MemoryBytes: 1 << 16}, func(entry *Entry) error {
			_, err := output.Write(entry.Key)
			return err
		})
		require.NotContains(t, output.String(), "forge", "seed %d", seed)
	}
}

func TestReadRecordsNeedsTheRightMajority(t *testing.T) {
	l := generateLedger(t, 1, 5)
	l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: l.signVersion(5, 2)})
	visited, _, err := readSignedVersions(t, Source{Directory: l.writeDirectory()}, SignatureOptions{}, Range{})
	requireCheckError(t, err, "signed by 1 of 3")
	require.Empty(t, visited)

	_, _, err = readSignedVersions(t, Source{Directory: generateLedger(t, 1, 5).writeDirectory()}, SignatureOptions{}, Range{})
	require.ErrorIs(t, err, ErrUnsigned)
	_, _, err = readSignedVersions(t, Source{Directory: generateLedger(t, 2, 30).writeDirectory()}, SignatureOptions{Genesis: l.genesis}, Range{})
	require.ErrorIs(t, err, ledger.ErrForeignLedger)
}

func TestCheckpointMayFollowItsVersionByManyChunks(t *testing.T) {
	l := newChangingLedger(t)
	l.appendWrites(100)
	l.appendCheckpoint(50)
	visited, _, err := readSignedVersions(t, Source{Directory: l.writeDirectory()}, SignatureOptions{}, Range{})
	require.NoError(t, err)
	require.Equal(t, listVersions(1, 50), visited)
}

func TestKeptCheckpointSuppliesTheSignersOfAPrunedLedger(t *testing.T) {
	l, verified := generateChangedLedger(t)
	chunks := slices.DeleteFunc(l.encodeChunks(), func(chunk testChunk) bool {
		return chunk.name.IsSealed() && chunk.name.LastVersion < verified.SignedVersion
	})
	source, versions := Source{Directory: writeChunks(t, chunks)}, Range{From: verified.SignedVersion}
	for _, options := range []SignatureOptions{{}, {Genesis: l.genesis}} {
		_, _, err := readSignedVersions(t, source, options, versions)
		require.ErrorIs(t, err, ErrSignersUnknown)
	}
	visited, coverage, err := readSignedVersions(t, source, SignatureOptions{Genesis: l.genesis, Checkpoint: verified.Checkpoint}, versions)
	require.NoError(t, err)
	require.Equal(t, []ledger.Version{verified.SignedVersion}, visited)
	require.True(t, coverage.MatchesCheckpoint)
}

func TestEveryKeptCheckpointOfAForkFails(t *testing.T) {
	l, fork := generateLedger(t, 1, 60), generateLedger(t, 1, 30)
	fork.appendTransaction(ledger.Write{Key: []byte("fork"), Delete: true})
	fork.appendRandomRecords(70)
	source := Source{Directory: l.writeDirectory()}
	for version := ledger.Version(25); version <= 70; version++ {
		kept := fork.signVersion(version, 1, 2)
		_, _, readErr := readSignedVersions(t, source, SignatureOptions{Checkpoint: kept}, Range{})
		_, verifyErr := source.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Checkpoint: l.signVersion(58, 1, 2), Resume: true, OtherCheckpoints: [][]byte{kept}})
		require.Equal(t, version > 30, readErr != nil, "version %d: %v", version, readErr)
		require.Equal(t, version > 30, verifyErr != nil, "version %d: %v", version, verifyErr)
	}
}

func TestCompareFindsAForkBeforeItsFirstVersion(t *testing.T) {
	l, fork := generateLedger(t, 1, 80), generateLedger(t, 1, 10)
	fork.appendTransaction(ledger.Write{Key: []byte("fork"), Value: make([]byte, 700)})
	fork.appendRandomRecords(80)
	sources := newSources(l.writeDirectory(), fork.writeDirectory())
	for from := range ledger.Version(80) {
		_, err := Compare(t.Context(), sources, from)
		requireCheckError(t, err, "differs from")
	}
}

// alternatingArchive serves forged chunks for the requests whose bit is set in forgedMask.
type alternatingArchive struct {
	genuine, forged testChunk
	forgedMask      int
	openCount       atomic.Int32
}

func (a *alternatingArchive) GetLocation() string { return "archive" }

func (a *alternatingArchive) ListChunks(ledger.Version) ([]ledger.ChunkName, error) {
	return []ledger.ChunkName{a.genuine.name}, nil
}

func (a *alternatingArchive) OpenChunk(ledger.ChunkName) (*io.SectionReader, error) {
	content := a.genuine.content
	if a.forgedMask>>(a.openCount.Add(1)-1)&1 == 1 {
		content = a.forged.content
	}
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
}

func TestArchiveCannotChangeAChunkBetweenReads(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendRandomRecords(10)
	l.appendCheckpoint(10)
	genuine := l.encodeChunks()[0]
	l.records[4].Principal = []byte("forge")
	for forgedMask := range 8 {
		source := Source{Archive: &alternatingArchive{genuine: genuine, forged: l.encodeChunks()[0], forgedMask: forgedMask}}
		_, _, err := readSignedVersions(t, source, SignatureOptions{Genesis: l.genesis}, Range{})
		require.Equal(t, forgedMask != 0, err != nil, "mask %b: %v", forgedMask, err)
	}
}

func TestReadRecordsWaitsUntilARunningNodeSigns(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendRandomRecords(20)
	source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{TailTimeout: time.Hour}}
	var visited []ledger.Version
	require.NoError(t, source.ReadRecords(t.Context(), Range{}, func(record *ledger.Record) error {
		if visited = append(visited, record.ID.Version); len(visited) == 1 {
			l.appendCheckpoint(20)
			l.appendRandomRecords(24)
			chunk := l.encodeChunks()[0]
			chunk.writeContent(t, source.Directory, chunk.content)
		}
		return nil
	}))
	require.Equal(t, listVersions(1, 20), visited)
}
