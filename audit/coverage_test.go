package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The records that arrive during the wait for a signature are not examined, so no verdict may include them.
func TestCoverageEndsAtTheLastExaminedRecord(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendRandomRecords(20)
	var coverage Coverage
	source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{TailTimeout: time.Hour, ReportCoverage: func(reported Coverage) { coverage = reported }}}
	var last ledger.Version
	require.NoError(t, source.ReadRecords(t.Context(), Range{To: 23}, func(record *ledger.Record) error {
		if last = record.ID.Version; last == 1 {
			l.appendRandomRecords(24)
			l.appendCheckpoint(24)
			chunk := l.encodeChunks()[0]
			chunk.writeContent(t, source.Directory, chunk.content)
		}
		return nil
	}))
	require.Equal(t, last, coverage.SignedVersion)
	require.Equal(t, last, coverage.lastVersion)
}

func TestKeptCheckpointAppliesToEveryRange(t *testing.T) {
	l, fork := generateLedger(t, 1, 120), generateLedger(t, 1, 30)
	fork.appendTransaction(ledger.Write{Key: []byte("fork"), Delete: true})
	fork.appendRandomRecords(120)
	source := Source{Directory: l.writeDirectory()}
	for range 300 {
		keptVersion, from := ledger.Version(20+l.random.IntN(90)), ledger.Version(1+l.random.IntN(90))
		versions := Range{From: from, To: from + ledger.Version(l.random.IntN(10))}
		visited, coverage, err := readSignedVersions(t, source, SignatureOptions{Checkpoint: l.signVersion(keptVersion, 1, 2)}, versions)
		require.NoError(t, err, "kept version %d, %+v", keptVersion, versions)
		require.True(t, coverage.MatchesCheckpoint)
		require.Equal(t, listVersions(versions.From, versions.To), visited)

		source.Signatures = &SignatureOptions{Checkpoint: fork.signVersion(keptVersion, 1, 2)}
		_, _, readErr := readSignedVersions(t, source, *source.Signatures, versions)
		_, getErr := source.FindLastWrite(t.Context(), []byte("key/1"), versions.To)
		require.Equal(t, keptVersion > 30, readErr != nil, "kept version %d, %+v: %v", keptVersion, versions, readErr)
		require.Equal(t, keptVersion > 30, getErr != nil, "kept version %d, %+v: %v", keptVersion, versions, getErr)
	}
}

// A forger could otherwise remove the chunks that contradict the kept checkpoint.
func TestKeptCheckpointBeforeTheFirstChunkFails(t *testing.T) {
	l := generateLedger(t, 1, 120)
	chunks := l.encodeChunks()[3:]
	options := SignatureOptions{Genesis: l.genesis, Checkpoint: l.signVersion(2, 1, 2)}
	_, _, err := readSignedVersions(t, Source{Directory: writeChunks(t, chunks)}, options, Range{From: chunks[0].name.FirstVersion})
	require.ErrorContains(t, err, "kept checkpoint of version 2")
}

func TestFindLastWriteReportsUnsignedWritesOfEarlierChunks(t *testing.T) {
	l := generateLedger(t, 1, 10)
	signedVersion := l.getLastVersion()
	l.appendTransaction(ledger.Write{Key: []byte("container"), Value: []byte("unsigned")})
	for range 4 {
		l.appendTransaction(ledger.Write{Key: []byte("padding"), Value: make([]byte, testChunkSizeBytes/2)})
	}
	l.appendCheckpoint(signedVersion)
	for _, includesUnsigned := range []bool{false, true} {
		var reports []Coverage
		source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{
			Genesis: l.genesis, IncludeUnsigned: includesUnsigned, ReportCoverage: func(reported Coverage) { reports = append(reports, reported) },
		}}
		record, err := source.FindLastWrite(t.Context(), []byte("container"), 0)
		require.NoError(t, err)
		require.Equal(t, includesUnsigned, record != nil)
		require.Len(t, reports, 1)
		require.Equal(t, signedVersion, reports[0].SignedVersion)
		require.Equal(t, uint64(1), reports[0].UnsignedCount)
		require.Equal(t, Range{From: signedVersion + 1, To: signedVersion + 1}, reports[0].UnsignedVersions)
	}
}

func TestExportOmitsEarlierTransactionsThatFollowTheTimeSearch(t *testing.T) {
	l := generateLedger(t, 1, 30)
	instant := time.UnixMicro(int64(testStartTime) + 45)
	from, err := Source{Directory: l.writeDirectory()}.FindFirstVersion(t.Context(), instant)
	require.NoError(t, err)
	l.appendRandomRecords(60)
	l.appendCheckpoint(l.getLastVersion())
	source := Source{Directory: l.writeDirectory()}
	var expected, actual bytes.Buffer
	require.NoError(t, source.Export(t.Context(), ExportOptions{Range: Range{From: 46}}, &expected))
	require.NoError(t, source.Export(t.Context(), ExportOptions{Range: Range{From: from}, FromTime: instant}, &actual))
	require.NotEmpty(t, expected.String())
	require.Equal(t, expected.String(), actual.String())
}

func TestPrunedDirectoryIsRecognizedUnderEveryPath(t *testing.T) {
	l := generateLedger(t, 1, 60)
	chunks := l.encodeChunks()[2:]
	directory, link := writeChunks(t, chunks), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.WriteFile(directory+ledger.PrunedMarkerSuffix, chunks[0].content[:chunks[0].frameOffsets[0]], 0o600))
	require.NoError(t, os.Symlink(directory, link))
	t.Chdir(directory)
	for _, path := range []string{directory, link, ".", link + "/"} {
		_, err := l.verifyDirectory(path)
		require.ErrorIs(t, err, ErrPruned, "path %q", path)
	}
}

// Verify reads a chunk again if an earlier one changed the signers, and must then see the same bytes.
func TestSecondCheckOfSignaturesNeedsTheSameChunk(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendRandomRecords(10)
	genuine := slices.Clone(l.records)
	l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: l.signVersion(10, 2)})
	forged := l.encodeChunks()[0]
	l.records = genuine
	source := Source{Archive: &alternatingArchive{genuine: l.encodeChunks()[0], forged: forged, forgedMask: 1}}
	scan, err := scanChunk(chunkFile{source: source, name: forged.name, isArchived: true, isLast: true}, l.genesis, func(scan *chunkScan) error { return scan.skipFrames(t.Context()) })
	require.NoError(t, err)
	signers, err := ledger.NewVerifier(l.genesis)
	require.NoError(t, err)
	_, err = new(trustChecker).confirmTrust(t.Context(), scan, signers)
	require.ErrorIs(t, err, errChunkChanged)
}

func TestFindLastWriteWaitsForTheSignatureOfItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte("1")})
		l.appendCheckpoint(2)
		l.appendTransaction(ledger.Write{Key: []byte("other"), Value: []byte("2")})
		source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{TailTimeout: time.Hour}}
		l.appendCheckpoint(4)
		chunk := l.encodeChunks()[0]
		defer time.AfterFunc(tailPollInterval/2, func() { chunk.writeContent(t, source.Directory, chunk.content) }).Stop()
		record, err := source.FindLastWrite(t.Context(), []byte("key"), 4)
		require.NoError(t, err)
		require.EqualValues(t, 2, record.ID.Version)
	})
}
