package audit

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// rangeArchive implements RangeArchive with the shortest listings that it allows.
type rangeArchive struct {
	chunkListArchive
}

func (a *rangeArchive) ListChunkRange(versions Range) (names []ledger.ChunkName, hasMore bool, _ error) {
	for _, chunk := range a.chunkListArchive {
		if chunk.name.FirstVersion <= versions.From {
			names = nil
		} else if hasMore = versions.To != 0 && len(names) > 0 && names[len(names)-1].FirstVersion > versions.To; hasMore {
			break
		}
		names = append(names, chunk.name)
	}
	return names, hasMore, nil
}

func (a *rangeArchive) FindNextChunk(from ledger.Version) (ledger.ChunkName, error) {
	if index := slices.IndexFunc(a.chunkListArchive, func(chunk testChunk) bool { return chunk.name.IsSealed() && chunk.name.FirstVersion >= from }); index >= 0 {
		return a.chunkListArchive[index].name, nil
	}
	return ledger.ChunkName{}, nil
}

// The signature of a range is often several chunks after its listing.
func TestPartialListingsGiveTheResultsOfAWholeOne(t *testing.T) {
	l := generateLedger(t, 1, 1500)
	l.appendCheckpoint(l.getLastVersion())
	chunks, random := l.encodeChunks(), rand.New(rand.NewPCG(1, 0))
	readResults := func(source Source, versions Range) []any {
		var exported bytes.Buffer
		require.NoError(t, source.Export(t.Context(), ExportOptions{Range: versions}, &exported))
		verified, err := source.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: versions})
		require.NoError(t, err)
		record, err := source.FindLastWrite(t.Context(), []byte("key/3"), versions.To)
		require.NoError(t, err)
		version, err := source.FindLastVersion(t.Context(), time.UnixMicro(int64(l.records[versions.From-1].Time)))
		require.NoError(t, err)
		return []any{exported.String(), verified.FirstVersion, verified.LastVersion, verified.SignedVersion, verified.HasLaterChunks, record, version}
	}
	for _, directory := range []string{"", writeChunks(t, chunks[len(chunks)/2:])} {
		for range 25 {
			first := 1 + ledger.Version(random.IntN(1480))
			versions, archive := Range{From: first, To: first + ledger.Version(random.IntN(20))}, &rangeArchive{chunkListArchive: chunks}
			expected := readResults(Source{Directory: directory, Archive: &archive.chunkListArchive}, versions)
			require.Equal(t, expected, readResults(Source{Directory: directory, Archive: archive}, versions), "versions=%v directory=%q", versions, directory)
		}
	}
}

func TestGapAfterAPartialListingFails(t *testing.T) {
	l := newTestLedger(t, 1, testChunkSizeBytes, 1000)
	for range 20 {
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: make([]byte, 600)})
	}
	l.appendCheckpoint(l.getLastVersion())
	chunks := l.encodeChunks()
	for index := 4; index < len(chunks)-2; index++ {
		source := Source{Archive: &rangeArchive{chunkListArchive: slices.Delete(slices.Clone(chunks), index, index+1)}}
		requireCheckError(t, source.ReadRecords(t.Context(), Range{From: 2, To: 2}, func(*ledger.Record) error { return nil }), "are missing")
		_, err := source.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: Range{From: 2, To: 2}})
		requireCheckError(t, err, "are missing")
	}
}

// probeCountingArchive counts the probes of searches through the whole ledger.
type probeCountingArchive struct {
	rangeArchive
	probeCount int
}

func (a *probeCountingArchive) FindNextChunk(from ledger.Version) (ledger.ChunkName, error) {
	a.probeCount++
	return a.rangeArchive.FindNextChunk(from)
}

func TestVerificationOfARangeSearchesNoOtherChunks(t *testing.T) {
	l := generateLedger(t, 1, 400)
	archive, unsignedTailCount := &probeCountingArchive{rangeArchive: rangeArchive{chunkListArchive: l.encodeChunks()}}, 0
	for first := ledger.Version(1); first < 300; first += 20 {
		result, err := Source{Archive: archive}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: Range{From: first, To: first + 5}})
		require.NoError(t, err)
		require.Zero(t, archive.probeCount, "probes for the range from version %d", first)
		if result.UnsignedTransactionCount > 0 {
			unsignedTailCount++
		}
	}
	require.Positive(t, unsignedTailCount, "ranges whose last chunk ends with unsigned transactions")
}
