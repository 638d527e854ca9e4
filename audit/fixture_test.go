package audit

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const (
	testChunkSizeBytes   = 1 << 10
	testSnapshotInterval = 7
	testStartTime        = ledger.Timestamp(1_800_000_000_000_000)
)

// testLedger generates valid records and tracks the expected state.
type testLedger struct {
	t          testing.TB
	genesis    *ledger.Genesis
	signerKeys map[ledger.NodeID]string
	// members holds every member so far, in order of ID.
	members []ledger.Member
	random  *rand.Rand
	term    ledger.Term
	records []ledger.Record
	digest  ledger.StateDigest
	// entries includes deleted keys, with a nil value.
	entries map[string]Entry
	// timeOffset is added to the time of each later record.
	timeOffset ledger.Timestamp
}

func newTestLedger(t testing.TB, seed byte, chunkSizeBytes int64, snapshotInterval ledger.Version) *testLedger {
	source := rand.NewChaCha8([32]byte{seed})
	genesis, signerKeys, err := ledger.NewGenesis("test", chunkSizeBytes, snapshotInterval, []ledger.NodeID{1, 2, 3}, testStartTime, source)
	require.NoError(t, err)
	return &testLedger{
		t: t, genesis: genesis, signerKeys: signerKeys, members: slices.Clone(genesis.Members), random: rand.New(source), term: 2,
		records: []ledger.Record{genesis.GetRecord()}, entries: map[string]Entry{},
	}
}

// generateLedger returns a ledger with small chunks and at least recordCount records.
func generateLedger(t testing.TB, seed byte, recordCount int) *testLedger {
	l := newTestLedger(t, seed, testChunkSizeBytes, testSnapshotInterval)
	l.appendRandomRecords(recordCount)
	return l
}

// appendRandomRecords adds transactions and elections, and a checkpoint of an earlier version every 13 versions.
func (l *testLedger) appendRandomRecords(recordCount int) {
	for len(l.records) < recordCount {
		if len(l.records)%13 == 12 {
			l.appendCheckpoint(ledger.Version(len(l.records) - l.random.IntN(12)))
			continue
		}
		l.term += ledger.Term(l.random.IntN(8) / 7)
		var writes []ledger.Write
		for _, keyIndex := range l.random.Perm(12)[:1+l.random.IntN(2)] {
			write := ledger.Write{Key: fmt.Appendf(nil, "key/%d", keyIndex), Delete: l.random.IntN(5) == 0}
			if !write.Delete {
				write.Value = fmt.Appendf(nil, "value %d", l.random.Uint32())
			}
			writes = append(writes, write)
		}
		l.appendTransaction(writes...)
	}
}

func (l *testLedger) getLastVersion() ledger.Version {
	return ledger.Version(len(l.records))
}

func (l *testLedger) getNextID() ledger.TransactionID {
	return ledger.TransactionID{Term: l.term, Version: l.getLastVersion() + 1}
}

func (l *testLedger) appendRecord(record ledger.Record) {
	record.ID, record.Time = l.getNextID(), testStartTime+l.timeOffset+ledger.Timestamp(len(l.records))
	l.records = append(l.records, record)
	l.digest.ApplyRecord(&record)
	if l.genesis.IsSnapshotVersion(l.getNextID().Version) {
		l.appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: bytes.Clone(l.digest[:])})
	}
}

func (l *testLedger) appendTransaction(writes ...ledger.Write) {
	for index := range writes {
		write := &writes[index]
		previous := l.entries[string(write.Key)]
		write.PreviousVersion, write.Replaces = previous.TransactionID.Version, previous.Value != nil
		if write.Replaces {
			write.ReplacedHash = ledger.HashEntry(write.Key, write.PreviousVersion, previous.Value)
		}
		l.entries[string(write.Key)] = Entry{Key: write.Key, Value: write.Value, TransactionID: l.getNextID()}
	}
	l.appendRecord(ledger.Record{
		Kind: ledger.KindTransaction, Principal: []byte("clerk"), ClientID: []byte("gate-17"), RequestNumber: uint64(len(l.records)), Writes: writes,
	})
}

func (l *testLedger) appendCheckpoint(version ledger.Version) {
	l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: l.signVersion(version, 1, 3)})
}

func (l *testLedger) signVersion(version ledger.Version, signerIDs ...ledger.NodeID) []byte {
	var tree ledger.Tree
	for index := range l.records[:version] {
		tree.AppendLeaf(l.records[index].AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	return l.signCheckpoint(ledger.Checkpoint{Version: version, Root: tree.GetRootHash()}, signerIDs...)
}

func (l *testLedger) signCheckpoint(checkpoint ledger.Checkpoint, signerIDs ...ledger.NodeID) []byte {
	// A ledger with the same origin, whose members are the signers, encodes any set of signatures.
	signers := *l.genesis
	signers.Members = nil
	signatures := map[ledger.NodeID][]byte{}
	for _, id := range slices.Sorted(slices.Values(signerIDs)) {
		signer, err := ledger.NewSigner(l.genesis, l.signerKeys[id])
		require.NoError(l.t, err)
		signatures[id] = signer.SignCheckpoint(checkpoint)
		signers.Members = append(signers.Members, l.members[id-1])
	}
	verifier, err := ledger.NewVerifier(&signers)
	require.NoError(l.t, err)
	return verifier.EncodeNote(checkpoint, signatures)
}

// findRecord returns the first record of kind at or after version.
func (l *testLedger) findRecord(kind ledger.RecordKind, version ledger.Version) *ledger.Record {
	records := l.records[version-1:]
	return &records[slices.IndexFunc(records, func(record ledger.Record) bool { return record.Kind == kind })]
}

func (l *testLedger) getLiveEntries() (entries []Entry) {
	for _, key := range slices.Sorted(maps.Keys(l.entries)) {
		if entry := l.entries[key]; entry.Value != nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// testChunk is an encoded chunk with the offset of each frame, then that of the end of the frames.
type testChunk struct {
	name         ledger.ChunkName
	content      []byte
	frameOffsets []int
}

// encodeChunks encodes the records with valid checksums, headers and footers,
// whatever they hold. It also ends a chunk after each of extraBoundaries.
func (l *testLedger) encodeChunks(extraBoundaries ...ledger.Version) []testChunk {
	var chunks []testChunk
	var builder *ledger.ChunkBuilder
	startChunk := func(header *ledger.ChunkHeader) {
		builder = ledger.NewChunkBuilder(l.genesis, header)
		content := header.AppendEncoding(nil, l.genesis)
		chunks = append(chunks, testChunk{ledger.ChunkName{FirstVersion: header.GetFirstVersion()}, content, []int{len(content)}})
	}
	startChunk(&ledger.ChunkHeader{})
	for index := range l.records {
		frame := l.records[index].AppendFrame(nil)
		if last := builder.GetLastID().Version; !builder.HasCapacity(len(frame)) || slices.Contains(extraBoundaries, last) {
			chunk := &chunks[len(chunks)-1]
			chunk.name.LastVersion, chunk.content = last, builder.AppendFooter(chunk.content)
			startChunk(builder.GetNextHeader())
		}
		require.NoError(l.t, builder.AddFrame(frame))
		chunk := &chunks[len(chunks)-1]
		chunk.content = append(chunk.content, frame...)
		chunk.frameOffsets = append(chunk.frameOffsets, len(chunk.content))
	}
	return chunks
}

// getVersionAt returns the version that the byte at offset belongs to.
func (c testChunk) getVersionAt(offset int) ledger.Version {
	frameCount, _ := slices.BinarySearch(c.frameOffsets[1:len(c.frameOffsets)-1], offset+1)
	return c.name.FirstVersion + ledger.Version(frameCount)
}

func (c testChunk) getPath(directory string) string {
	return filepath.Join(directory, c.name.String())
}

// writeContent removes the file first, because ext4 flushes a file that is truncated and rewritten.
func (c testChunk) writeContent(t testing.TB, directory string, content []byte) {
	require.NoError(t, os.RemoveAll(c.getPath(directory)))
	require.NoError(t, os.WriteFile(c.getPath(directory), content, 0o600))
}

func writeChunks(t testing.TB, chunks []testChunk) string {
	directory := t.TempDir()
	for _, chunk := range chunks {
		chunk.writeContent(t, directory, chunk.content)
	}
	return directory
}

func (l *testLedger) writeDirectory() string {
	return writeChunks(l.t, l.encodeChunks())
}

func (l *testLedger) verifyDirectory(directory string) (*VerifyResult, error) {
	return Source{Directory: directory}.Verify(l.t.Context(), VerifyOptions{Genesis: l.genesis})
}

func requireCheckError(t testing.TB, err error, expectedText string) Location {
	t.Helper()
	var failure *CheckError
	require.ErrorAs(t, err, &failure)
	require.ErrorContains(t, err, expectedText)
	return failure.Location
}

func flipByte(content []byte, offset int, mask byte) []byte {
	content = bytes.Clone(content)
	content[offset] ^= mask
	return content
}

func newSources(directories ...string) (sources []Source) {
	for _, directory := range directories {
		sources = append(sources, Source{Directory: directory})
	}
	return sources
}
