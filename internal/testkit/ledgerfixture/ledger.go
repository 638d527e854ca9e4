// Package ledgerfixture generates small signed ledgers, and writes them as backups and as data directories.
package ledgerfixture

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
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
	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Ledger is a signed ledger without a snapshot record.
type Ledger struct {
	T        testing.TB
	Genesis  *ledger.Genesis
	Signer   *ledger.Signer
	Verifier *ledger.Verifier
	// Frames[index] has version index+1.
	Frames [][]byte
	// RecordTime is the time of the next records.
	RecordTime ledger.Timestamp
	// recordTerm is the term of the next records, if it exceeds 2.
	recordTerm ledger.Term
}

func New(t testing.TB) *Ledger {
	genesis, signer := NewGenesis(t, 100_000)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	record := genesis.GetRecord()
	return &Ledger{T: t, Genesis: genesis, Signer: signer, Verifier: verifier, Frames: [][]byte{record.AppendFrame(nil)}}
}

func (l *Ledger) GetLastVersion() ledger.Version {
	return ledger.Version(len(l.Frames))
}

func (l *Ledger) ComputeRoot(version ledger.Version) ledger.Hash {
	var tree ledger.Tree
	for _, frame := range l.Frames[:version] {
		tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
	}
	return tree.GetRootHash()
}

func (l *Ledger) AppendRecord(record ledger.Record) {
	record.ID, record.Time = ledger.TransactionID{Term: max(l.recordTerm, 2), Version: l.GetLastVersion() + 1}, max(l.RecordTime, 1)
	l.Frames = append(l.Frames, record.AppendFrame(nil))
}

// ExtendLedger returns a copy with groupCount more groups of nine puts and a checkpoint. The values consist of fill.
func (l *Ledger) ExtendLedger(groupCount int, fill byte) *Ledger {
	extended := *l
	extended.Frames = slices.Clone(l.Frames)
	for range groupCount {
		for range 9 {
			write := ledger.Write{Key: fmt.Append(nil, len(extended.Frames)), Value: bytes.Repeat([]byte{fill}, 100)}
			extended.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{write}})
		}
		checkpoint := l.Verifier.NewCheckpoint(extended.GetLastVersion(), extended.ComputeRoot(extended.GetLastVersion()))
		note := l.Verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: l.Signer.SignCheckpoint(checkpoint)})
		extended.AppendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: note})
	}
	return &extended
}

type Chunk struct {
	Name    ledger.ChunkName
	Content []byte
}

// BuildChunks writes what editFrame returns for each frame, without changing the headers and footers.
func (l *Ledger) BuildChunks(editFrame func(ledger.Version, []byte) []byte) (chunks []Chunk) {
	builder := ledger.NewChunkBuilder(l.Genesis, &ledger.ChunkHeader{})
	content := builder.GetHeader().AppendEncoding(nil, l.Genesis)
	for _, frame := range l.Frames {
		if !builder.HasCapacity(len(frame)) {
			name := ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion(), LastVersion: builder.GetLastID().Version}
			chunks, builder = append(chunks, Chunk{name, builder.AppendFooter(content)}), ledger.NewChunkBuilder(l.Genesis, builder.GetNextHeader())
			content = builder.GetHeader().AppendEncoding(nil, l.Genesis)
		}
		require.NoError(l.T, builder.AddFrame(frame))
		content = append(content, editFrame(builder.GetLastID().Version, bytes.Clone(frame))...)
	}
	return append(chunks, Chunk{ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion()}, content})
}

// DamageVersions is an argument of BuildChunks.
func DamageVersions(versions ...ledger.Version) func(ledger.Version, []byte) []byte {
	return func(version ledger.Version, frame []byte) []byte {
		if slices.Contains(versions, version) {
			frame[int(version)%len(frame)] ^= 0xff
		}
		return frame
	}
}

// WriteSurvivor returns a data directory with the chunks and a log without entries, and no store.
func (l *Ledger) WriteSurvivor(chunks []Chunk) string {
	directory := l.T.TempDir()
	require.NoError(l.T, os.WriteFile(filepath.Join(directory, "identity.json"), fmt.Appendf(nil, `{"ledger_id":%q,"node_id":1}`, l.Genesis.LedgerID), 0o600))
	require.NoError(l.T, os.Mkdir(filepath.Join(directory, "ledger"), 0o700))
	for _, chunk := range chunks {
		require.NoError(l.T, os.WriteFile(filepath.Join(directory, "ledger", chunk.Name.String()), chunk.Content, 0o600))
	}
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), MaxSegmentBytes: 64 << 10})
	require.NoError(l.T, err)
	_, err = log.Append([]wal.Update{{Metadata: (&rejoin.Metadata{}).Encode()}})
	require.NoError(l.T, err)
	require.NoError(l.T, log.Close())
	return directory
}

// ServeHTTP answers as a node without a snapshot does.
func (l *Ledger) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	number, _ := strconv.Atoi(request.URL.Query().Get("from") + request.URL.Query().Get("root_at"))
	switch version := ledger.Version(number); request.URL.Path {
	case "/v1/backup":
		plan := archive.NewBackupPlan(l.Genesis, "lease")
		plan.ClusterVersion = l.Genesis.GetClusterVersion()
		plan.RequiredVersion, plan.LastVersion, plan.ChunkHeader = l.GetLastVersion()-1, l.GetLastVersion(), (&ledger.ChunkHeader{}).AppendEncoding(nil, l.Genesis)
		_ = json.NewEncoder(writer).Encode(plan)
	case "/v1/backup/records":
		_, _ = writer.Write(slices.Concat(l.Frames[version-1 : min(version+6, l.GetLastVersion())]...))
	case "/v1/status":
		_ = json.NewEncoder(writer).Encode(cluster.Status{NodeID: 1, RootVersion: version, Root: l.ComputeRoot(version).String()})
	}
}

func OpenBucket(t testing.TB, directory string) objectstore.Bucket {
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	return bucket
}

func (l *Ledger) RunBackup(bucket objectstore.Bucket) (*backup.Result, error) {
	server := httptest.NewServer(l)
	defer server.Close()
	return backup.Run(l.T.Context(), backup.Options{
		Client: client.Options{Endpoints: []string{server.URL}}, Bucket: bucket,
		BytesPerSecond: 1 << 30, OutageTimeout: time.Minute, Report: func(message string) { l.T.Log(message) },
	})
}

func NewGenesis(t testing.TB, snapshotInterval ledger.Version) (*ledger.Genesis, *ledger.Signer) {
	genesis, keys, err := ledger.NewGenesis("test", 4<<10, snapshotInterval, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{1}))
	require.NoError(t, err)
	signer, err := ledger.NewSigner(genesis, keys[1])
	require.NoError(t, err)
	return genesis, signer
}

func (l *Ledger) DecodeLastRecord() (record ledger.Record) {
	require.NoError(l.T, record.DecodeBody(l.Frames[len(l.Frames)-1][ledger.FrameHeaderBytes:]))
	return record
}

// StartNextTerm returns a copy of l whose next records have term 3.
func (l *Ledger) StartNextTerm() *Ledger {
	later := l.ExtendLedger(0, 'a')
	later.recordTerm = 3
	return later
}

func (l *Ledger) AppendPut(value string) {
	l.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte(value), Value: []byte(value)}}})
}

// AppendCheckpoint signs every record of l.
func (l *Ledger) AppendCheckpoint(signers map[ledger.NodeID]*ledger.Signer) {
	checkpoint, signatures := l.Verifier.NewCheckpoint(l.GetLastVersion(), l.ComputeRoot(l.GetLastVersion())), map[ledger.NodeID][]byte{}
	for id, signer := range signers {
		signatures[id] = signer.SignCheckpoint(checkpoint)
	}
	note := l.Verifier.EncodeNote(checkpoint, signatures)
	l.AppendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: note})
	var err error
	l.Verifier, _, err = l.Verifier.AddCheckpointRecord(note)
	require.NoError(l.T, err)
}

func (l *Ledger) AppendRevocation() {
	revoked := access.Record{Name: "gate", Revoked: true}
	l.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: transaction.GetPrincipalKey(revoked.Name), Value: revoked.Encode()}}})
}

func (l *Ledger) GetLastCheckpoint() []byte {
	var record ledger.Record
	require.NoError(l.T, record.DecodeBody(l.Frames[len(l.Frames)-1][ledger.FrameHeaderBytes:]))
	return record.Payload
}
