package audit

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestVerifyAcceptsValidLedgers(t *testing.T) {
	for seed, chunkSizeBytes := range []int64{1 << 10, 3000, 20_000, 1 << 20} {
		l := newTestLedger(t, byte(seed), chunkSizeBytes, testSnapshotInterval)
		l.appendRandomRecords(400)
		l.appendTransaction(ledger.Write{Key: []byte("large"), Value: make([]byte, 300_000)})
		signedVersion := l.getLastVersion() - 1
		l.appendCheckpoint(signedVersion)
		chunks := l.encodeChunks()
		counts := map[ledger.RecordKind]uint64{}
		for _, record := range l.records {
			counts[record.Kind]++
		}

		var signedDigest ledger.StateDigest
		for _, record := range l.records[:signedVersion] {
			signedDigest.ApplyRecord(&record)
		}

		var progress [2]int
		result, err := Source{Directory: writeChunks(t, chunks)}.Verify(t.Context(), VerifyOptions{
			Genesis: l.genesis, ReportProgress: func(verified, total int) { progress = [2]int{verified, total} },
		})
		require.NoError(t, err)
		require.Equal(t, &VerifyResult{
			FirstVersion: 1, LastVersion: l.getLastVersion(), LastID: l.records[len(l.records)-1].ID, ChunkCount: len(chunks),
			TransactionCount: counts[ledger.KindTransaction], SnapshotCount: counts[ledger.KindSnapshot], CheckpointCount: counts[ledger.KindCheckpoint],
			SignedVersion: signedVersion, UnsignedRecordCount: uint64(l.getLastVersion() - signedVersion),
			IncompleteTails: []Location{}, HasOpenChunk: true, UnsignedTransactionCount: countTransactions(l.records[signedVersion:]),
			Membership: l.genesis.GetMembership(), Checkpoint: l.signVersion(signedVersion, 1, 3), StateDigest: l.digest, SignedStateDigest: signedDigest,
		}, result)
		require.Equal(t, [2]int{len(chunks), len(chunks)}, progress)
	}
}

// Each forgery is encoded with valid checksums, headers and footers, and
// returns the record at which verification must fail.
func TestVerifyDetectsForgedRecords(t *testing.T) {
	editRecord := func(kind ledger.RecordKind, edit func(*testLedger, *ledger.Record)) func(*testLedger, ledger.Version) *ledger.Record {
		return func(l *testLedger, version ledger.Version) *ledger.Record {
			record := l.findRecord(kind, version)
			edit(l, record)
			return record
		}
	}
	forgeries := map[string]func(*testLedger, ledger.Version) *ledger.Record{
		"term is":             editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.ID.Term = 1 }),
		"time is":             editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.Time -= 2 }),
		"expected less than":  editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.Writes[0].PreviousVersion = r.ID.Version }),
		"no previous version": editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.Writes[0] = ledger.Write{Replaces: true} }),
		"record kind is 3":    editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.Kind = ledger.KindSnapshot }),
		"after version 1":     editRecord(ledger.KindTransaction, func(_ *testLedger, r *ledger.Record) { r.Kind = ledger.KindGenesis }),
		"record kind is 2":    editRecord(ledger.KindSnapshot, func(_ *testLedger, r *ledger.Record) { r.Kind = ledger.KindTransaction }),
		"state digest":        editRecord(ledger.KindSnapshot, func(_ *testLedger, r *ledger.Record) { r.Payload[0] ^= 1 }),
		"payload has 3 bytes": editRecord(ledger.KindSnapshot, func(_ *testLedger, r *ledger.Record) { r.Payload = r.Payload[:3] }),
		"signed by 1 of 3":    editRecord(ledger.KindCheckpoint, func(l *testLedger, r *ledger.Record) { r.Payload = l.signVersion(r.ID.Version-1, 2) }),
		"previous checkpoint": editRecord(ledger.KindCheckpoint, func(l *testLedger, r *ledger.Record) { r.Payload = l.signVersion(1, 1, 2) }),
		"expected 1 to":       editRecord(ledger.KindCheckpoint, func(l *testLedger, r *ledger.Record) { r.Payload = l.signVersion(r.ID.Version, 1, 2) }),
		"invalid checkpoint": editRecord(ledger.KindCheckpoint, func(l *testLedger, r *ledger.Record) {
			r.Payload = generateLedger(l.t, 9, 2).signVersion(1, 1, 2, 3)
		}),
		"was rewritten": func(l *testLedger, version ledger.Version) *ledger.Record {
			forged := l.findRecord(ledger.KindTransaction, version)
			forged.Principal = []byte("other")
			verifier, err := ledger.NewVerifier(l.genesis)
			require.NoError(l.t, err)
			for record := forged; ; {
				record = l.findRecord(ledger.KindCheckpoint, record.ID.Version+1)
				checkpoint, err := verifier.OpenNote(record.Payload)
				require.NoError(l.t, err)
				if checkpoint.Version >= forged.ID.Version {
					return record
				}
			}
		},
	}
	for expectedText, forge := range forgeries {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			// Small chunks exercise the checks across chunks, and a large one those within a chunk.
			for _, chunkSizeBytes := range []int64{testChunkSizeBytes, 1 << 20} {
				for version := ledger.Version(27); version < 36; version++ {
					l := newTestLedger(t, 1, chunkSizeBytes, testSnapshotInterval)
					l.appendRandomRecords(56)
					expected := forge(l, version).ID.Version
					_, err := l.verifyDirectory(l.writeDirectory())
					require.Equal(t, expected, requireCheckError(t, err, expectedText).Version)
				}
			}
		})
	}
}

func TestVerifyDetectsOtherGenesis(t *testing.T) {
	l := generateLedger(t, 1, 30)
	directory := l.writeDirectory()
	_, err := generateLedger(t, 2, 1).verifyDirectory(directory)
	require.ErrorIs(t, err, ledger.ErrForeignLedger)

	l.genesis.CreatedAt++
	_, err = l.verifyDirectory(directory)
	requireCheckError(t, err, "not the genesis record")
}

func TestVerifyDetectsWrongBoundaries(t *testing.T) {
	l := generateLedger(t, 1, 40)
	early := l.encodeChunks()[1].name.FirstVersion
	_, err := l.verifyDirectory(writeChunks(t, l.encodeChunks(early)))
	require.Equal(t, early, requireCheckError(t, err, "ends before its boundary").Version)

	l.genesis.ChunkSizeBytes *= 2
	directory := l.writeDirectory()
	l.genesis.ChunkSizeBytes /= 2
	_, err = l.verifyDirectory(directory)
	requireCheckError(t, err, "past the chunk boundary")
}

func TestVerifyDetectsChunkOfForkedLedger(t *testing.T) {
	l, fork := generateLedger(t, 1, 40), generateLedger(t, 1, 40)
	fork.records[1].Principal = []byte("other")
	chunks := l.encodeChunks()
	chunks[1] = fork.encodeChunks()[1]
	directory := writeChunks(t, chunks)
	_, err := l.verifyDirectory(directory)
	require.Equal(t, chunks[1].getPath(directory), requireCheckError(t, err, "header does not match").File)
}

func TestVerifyChecksKeptCheckpoint(t *testing.T) {
	l := generateLedger(t, 1, 60)
	last := l.getLastVersion()
	options := VerifyOptions{Genesis: l.genesis, Checkpoint: l.signVersion(last, 1, 2)}
	result, err := Source{Directory: l.writeDirectory()}.Verify(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, options.Checkpoint, result.Checkpoint)
	require.Zero(t, result.UnsignedRecordCount)

	l.records[last-1].Time++
	directory := l.writeDirectory()
	_, err = l.verifyDirectory(directory)
	require.NoError(t, err, "the rewritten record is in the unsigned tail")
	_, err = Source{Directory: directory}.Verify(t.Context(), options)
	require.Equal(t, last, requireCheckError(t, err, "was rewritten").Version)

	l.records = l.records[:last-1]
	directory = l.writeDirectory()
	_, err = Source{Directory: directory}.Verify(t.Context(), options)
	require.Equal(t, last, requireCheckError(t, err, "ledger is truncated").Version)

	for _, invalid := range [][]byte{{}, l.signVersion(5, 1)} {
		options.Checkpoint = invalid
		_, err = Source{Directory: directory}.Verify(t.Context(), options)
		require.ErrorIs(t, err, ledger.ErrInvalidCheckpoint)
	}
}

func TestVerifyResumesWithoutEarlierChunks(t *testing.T) {
	l := generateLedger(t, 1, 80)
	chunks := l.encodeChunks()
	for version := ledger.Version(1); version <= l.getLastVersion(); version++ {
		snapshotVersion := version - version%testSnapshotInterval
		start := slices.IndexFunc(chunks, func(chunk testChunk) bool { return !chunk.name.IsSealed() || chunk.name.LastVersion >= snapshotVersion })
		options := VerifyOptions{Genesis: l.genesis, Checkpoint: l.signVersion(version, 1, 2), Resume: true}
		result, err := Source{Directory: writeChunks(t, chunks[start:])}.Verify(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, chunks[start].name.FirstVersion, result.FirstVersion)
		require.Equal(t, l.digest, result.StateDigest)
	}

	options := VerifyOptions{Genesis: l.genesis, Checkpoint: l.signVersion(60, 1, 2), Resume: true}
	l.records[62].Payload[0] ^= 1
	_, err := Source{Directory: l.writeDirectory()}.Verify(t.Context(), options)
	require.EqualValues(t, 63, requireCheckError(t, err, "state digest").Version)

	l.records[62].Payload[0] ^= 1
	l.records[1].Principal = bytes.ToUpper(l.records[1].Principal)
	_, err = Source{Directory: l.writeDirectory()}.Verify(t.Context(), options)
	requireCheckError(t, err, "was rewritten")
}

func TestVerifyStopsWhenCanceled(t *testing.T) {
	l := generateLedger(t, 1, 30)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Source{Directory: l.writeDirectory()}.Verify(ctx, VerifyOptions{Genesis: l.genesis})
	require.ErrorIs(t, err, context.Canceled)
}

// FuzzVerify replaces one file. Verification may succeed only for a prefix of
// the original, or for other records in the unsigned tail.
func FuzzVerify(f *testing.F) {
	l := generateLedger(f, 1, 30)
	chunks := l.encodeChunks()
	for index, chunk := range chunks {
		f.Add(uint8(index), chunk.content)
	}
	reference := writeChunks(f, chunks)
	f.Fuzz(func(t *testing.T, index uint8, content []byte) {
		chunk, directory := chunks[int(index)%len(chunks)], writeChunks(t, chunks)
		chunk.writeContent(t, directory, content)
		result, err := Source{Directory: directory}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis})
		_, compareErr := Compare(t.Context(), newSources(reference, directory), 0)
		exportErr := Source{Directory: directory}.Export(t.Context(), ExportOptions{}, new(bytes.Buffer))
		switch {
		case err != nil:
			require.ErrorAs(t, err, new(*CheckError))
			require.False(t, bytes.Equal(content, chunk.content))
		case chunk.name.IsSealed():
			require.Equal(t, chunk.content, content)
			require.NoError(t, compareErr)
		default:
			require.NoError(t, exportErr)
			require.GreaterOrEqual(t, result.LastVersion, chunk.name.FirstVersion-1)
		}
	})
}

func countTransactions(records []ledger.Record) (count uint64) {
	for index := range records {
		if records[index].Kind == ledger.KindTransaction {
			count++
		}
	}
	return count
}
