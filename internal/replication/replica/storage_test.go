package replica

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const testCheckpointVersion, testFlushVersion = 2, 64

type ignoredMinVersion struct{ cluster.MinClusterVersion }

func (ignoredMinVersion) RaiseMinClusterVersion(ledger.ClusterVersion) error { return nil }

// createFlushedFiles writes a store at testFlushVersion whose newest checkpoint, of testCheckpointVersion, lies in the first chunk.
func createFlushedFiles(t *testing.T, hasWrongCheckpointRoot bool) (options store.Options, firstChunkPath string) {
	genesis, signerKeys, err := ledger.NewGenesis("test", 4096, testFlushVersion, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	signer, err := ledger.NewSigner(genesis, signerKeys[1])
	require.NoError(t, err)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	options = store.Options{FS: vfs.NewMem(), DataDirectory: "/data", Genesis: genesis, Deterministic: true}
	chunks, err := chunkstore.Open(options.FS, "/data/ledger", genesis)
	require.NoError(t, err)
	committed, err := store.Open(options)
	require.NoError(t, err)
	var digest ledger.StateDigest
	var root ledger.Hash
	var flush *store.Flush
	for version := ledger.GenesisID.Version + 1; version <= testFlushVersion; version++ {
		record := ledger.Record{ID: ledger.TransactionID{Term: 2, Version: version}, Time: 1}
		switch version {
		case testCheckpointVersion + 1:
			if hasWrongCheckpointRoot {
				root[0] ^= 1
			}
			checkpoint := verifier.NewCheckpoint(testCheckpointVersion, root)
			record.Kind, record.Payload = ledger.KindCheckpoint, verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: signer.SignCheckpoint(checkpoint)})
		case testFlushVersion:
			record.Kind, record.Payload = ledger.KindSnapshot, digest[:]
		default:
			record.Kind, record.Writes = ledger.KindTransaction, []ledger.Write{{Key: []byte{'k', byte(version)}, Value: make([]byte, 500)}}
			digest.ApplyRecord(&record)
		}
		batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: version, Time: 1}}
		batch.RecordCount, batch.Frames = 1, record.AppendFrame(nil)
		flush, err = committed.ApplyEntry(cluster.LogPosition{Term: 2, Index: committed.GetPosition().Log.Index + 1}, batch)
		require.NoError(t, err)
		require.NoError(t, errors.Join(chunks.AppendFrames(batch.Frames), chunks.Sync()))
		root, err = chunks.GetRootHash(version)
		require.NoError(t, err)
	}
	name, _ := chunks.FindSealedChunk(testCheckpointVersion)
	require.NoError(t, errors.Join(committed.WriteFlush(flush, root), committed.Close(), chunks.Close()))
	return options, "/data/ledger/" + name.String()
}

// openTestStorage fails each operation on unreadablePath with EIO.
func openTestStorage(t *testing.T, options store.Options, unreadablePath string) (*Replica, error) {
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if unreadablePath != "" && operation.Path == unreadablePath {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	r := &Replica{genesis: options.Genesis, options: Options{Store: options, Logger: slog.New(slog.DiscardHandler), MinVersion: ignoredMinVersion{}}}
	t.Cleanup(func() { require.NoError(t, r.Close(nil)) })
	_, err := r.openStorage()
	return r, err
}

func TestReplicaOpensWithADamagedChunkAtItsFlushedCheckpoint(t *testing.T) {
	options, firstChunkPath := createFlushedFiles(t, false)
	r, err := openTestStorage(t, options, firstChunkPath)
	require.NoError(t, err, "a damaged old chunk prevents the start")
	require.EqualValues(t, testCheckpointVersion, r.checkpoint.Version)

	r.applier.checkpointNote = nil
	require.ErrorIs(t, r.verifyCheckpoint(r.applied.CheckpointNote, false), syscall.EIO, "a new checkpoint is accepted without a comparison")
}

func TestReplicaComparesItsFlushedCheckpointWithAnIntactChunk(t *testing.T) {
	options, _ := createFlushedFiles(t, true)
	_, err := openTestStorage(t, options, "")
	require.ErrorIs(t, err, ErrDiverged, "a wrong checkpoint root is accepted")
}
