package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// testLedger is a signed ledger without a snapshot record.
type testLedger struct {
	t        testing.TB
	genesis  *ledger.Genesis
	signer   *ledger.Signer
	verifier *ledger.Verifier
	// frames[index] has version index+1.
	frames [][]byte
	// recordTime is the time of the next records.
	recordTime ledger.Timestamp
	// recordTerm is the term of the next records, if it exceeds 2.
	recordTerm ledger.Term
}

func newTestLedger(t testing.TB) *testLedger {
	genesis, signer := newTestGenesis(t, 100_000)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	record := genesis.GetRecord()
	return &testLedger{t: t, genesis: genesis, signer: signer, verifier: verifier, frames: [][]byte{record.AppendFrame(nil)}}
}

func (l *testLedger) getLastVersion() ledger.Version {
	return ledger.Version(len(l.frames))
}

func (l *testLedger) computeRoot(version ledger.Version) ledger.Hash {
	var tree ledger.Tree
	for _, frame := range l.frames[:version] {
		tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
	}
	return tree.GetRootHash()
}

func (l *testLedger) appendRecord(record ledger.Record) {
	record.ID, record.Time = ledger.TransactionID{Term: max(l.recordTerm, 2), Version: l.getLastVersion() + 1}, max(l.recordTime, 1)
	l.frames = append(l.frames, record.AppendFrame(nil))
}

// extendLedger returns a copy with groupCount more groups of nine puts and a checkpoint. The values consist of fill.
func (l *testLedger) extendLedger(groupCount int, fill byte) *testLedger {
	extended := *l
	extended.frames = slices.Clone(l.frames)
	for range groupCount {
		for range 9 {
			write := ledger.Write{Key: fmt.Append(nil, len(extended.frames)), Value: bytes.Repeat([]byte{fill}, 100)}
			extended.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{write}})
		}
		checkpoint := l.verifier.NewCheckpoint(extended.getLastVersion(), extended.computeRoot(extended.getLastVersion()))
		note := l.verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: l.signer.SignCheckpoint(checkpoint)})
		extended.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: note})
	}
	return &extended
}

type testChunk struct {
	name    ledger.ChunkName
	content []byte
}

// buildChunks writes what editFrame returns for each frame, without changing the headers and footers.
func (l *testLedger) buildChunks(editFrame func(ledger.Version, []byte) []byte) (chunks []testChunk) {
	builder := ledger.NewChunkBuilder(l.genesis, &ledger.ChunkHeader{})
	content := builder.GetHeader().AppendEncoding(nil, l.genesis)
	for _, frame := range l.frames {
		if !builder.HasCapacity(len(frame)) {
			name := ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion(), LastVersion: builder.GetLastID().Version}
			chunks, builder = append(chunks, testChunk{name, builder.AppendFooter(content)}), ledger.NewChunkBuilder(l.genesis, builder.GetNextHeader())
			content = builder.GetHeader().AppendEncoding(nil, l.genesis)
		}
		require.NoError(l.t, builder.AddFrame(frame))
		content = append(content, editFrame(builder.GetLastID().Version, bytes.Clone(frame))...)
	}
	return append(chunks, testChunk{ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion()}, content})
}

// damageVersions is an argument of buildChunks.
func damageVersions(versions ...ledger.Version) func(ledger.Version, []byte) []byte {
	return func(version ledger.Version, frame []byte) []byte {
		if slices.Contains(versions, version) {
			frame[int(version)%len(frame)] ^= 0xff
		}
		return frame
	}
}

// writeSurvivor returns a data directory with the chunks and a log without entries, and no store.
func (l *testLedger) writeSurvivor(chunks []testChunk) string {
	directory := l.t.TempDir()
	require.NoError(l.t, os.WriteFile(filepath.Join(directory, "identity.json"), fmt.Appendf(nil, `{"ledger_id":%q,"node_id":1}`, l.genesis.LedgerID), 0o600))
	require.NoError(l.t, os.Mkdir(filepath.Join(directory, "ledger"), 0o700))
	for _, chunk := range chunks {
		require.NoError(l.t, os.WriteFile(filepath.Join(directory, "ledger", chunk.name.String()), chunk.content, 0o600))
	}
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), MaxSegmentBytes: 64 << 10})
	require.NoError(l.t, err)
	_, err = log.Append([]wal.Update{{Metadata: (&rejoin.Metadata{}).Encode()}})
	require.NoError(l.t, err)
	require.NoError(l.t, log.Close())
	return directory
}

// ServeHTTP answers as a node without a snapshot does.
func (l *testLedger) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	number, _ := strconv.Atoi(request.URL.Query().Get("from") + request.URL.Query().Get("root_at"))
	switch version := ledger.Version(number); request.URL.Path {
	case "/v1/backup":
		plan := archive.NewBackupPlan(l.genesis, "lease")
		plan.ClusterVersion = l.genesis.GetClusterVersion()
		plan.RequiredVersion, plan.LastVersion, plan.ChunkHeader = l.getLastVersion()-1, l.getLastVersion(), (&ledger.ChunkHeader{}).AppendEncoding(nil, l.genesis)
		_ = json.NewEncoder(writer).Encode(plan)
	case "/v1/backup/records":
		_, _ = writer.Write(slices.Concat(l.frames[version-1 : min(version+6, l.getLastVersion())]...))
	case "/v1/status":
		_ = json.NewEncoder(writer).Encode(cluster.Status{NodeID: 1, RootVersion: version, Root: l.computeRoot(version).String()})
	}
}

func openTestBucket(t testing.TB, directory string) objectstore.Bucket {
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	return bucket
}

func (l *testLedger) runBackup(bucket objectstore.Bucket) (*Result, error) {
	server := httptest.NewServer(l)
	defer server.Close()
	return Run(l.t.Context(), Options{
		Client: client.Options{Endpoints: []string{server.URL}}, Bucket: bucket,
		BytesPerSecond: 1 << 30, OutageTimeout: time.Minute, Report: func(message string) { l.t.Log(message) },
	})
}

func (l *testLedger) newDryRun() Target {
	return Target{OutputDirectory: filepath.Join(l.t.TempDir(), "cluster"), DryRun: true}
}

func (l *testLedger) runRestore(location string, version ledger.Version) (*RestoreResult, error) {
	return Restore(l.t.Context(), RestoreOptions{Target: l.newDryRun(), Bucket: openTestBucket(l.t, location), Genesis: l.genesis, Version: version})
}
