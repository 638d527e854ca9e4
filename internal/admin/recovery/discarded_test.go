package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestRevocationInADiscardedTailStaysInForce(t *testing.T) {
	signed := ledgerfixture.New(t).ExtendLedger(15, 'a')
	location := t.TempDir()
	_, err := signed.RunBackup(ledgerfixture.OpenBucket(t, location))
	require.NoError(t, err)
	source := signed.ExtendLedger(0, 'a')
	source.AppendRevocation()
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	tail := chunks[len(chunks)-1]
	destination := archive.Destination{Archive: archive.New(ledgerfixture.OpenBucket(t, location), source.Genesis.LedgerID)}
	require.NoError(t, destination.WriteTail(t.Context(), tail.Name.FirstVersion, source.GetLastVersion(), tail.Content))

	restored, err := runRestore(source, location, 0)
	require.NoError(t, err)
	recovered, err := runRecover(source, Options{AcceptLoss: true}, source.BuildChunks(ledgerfixture.DamageVersions(50)))
	require.NoError(t, err)
	for _, created := range []*restore.NewLedger{restored.NewLedger, recovered.NewLedger} {
		require.Less(t, created.Parent.TransactionID.Version, source.GetLastVersion())
		requireOneRevocation(t, created)
	}
}

func requireOneRevocation(t *testing.T, created *restore.NewLedger) {
	t.Helper()
	require.Len(t, created.LaterPrincipals, 1)
	require.True(t, created.LaterPrincipals[0].IsRevoked && created.LaterPrincipals[0].IsReduced)
}

func TestRevocationAfterDamageStaysInForce(t *testing.T) {
	const keptVersion, revocationVersion = 20, 42
	source, other := ledgerfixture.New(t).ExtendLedger(4, 'a'), ledgerfixture.New(t).ExtendLedger(4, 'b')
	source.AppendRevocation()
	source = source.ExtendLedger(4, 'a')
	location := t.TempDir()
	_, err := source.RunBackup(ledgerfixture.OpenBucket(t, location))
	require.NoError(t, err)
	requireRestoredRevocation := func(chunks []ledgerfixture.Chunk, options restore.Options) {
		for _, chunk := range chunks[:len(chunks)-1] {
			require.NoError(t, os.WriteFile(filepath.Join(location, source.Genesis.LedgerID, "ledger", chunk.Name.String()), chunk.Content, 0o600))
		}
		options.Target, options.Bucket, options.Genesis = newDryRun(source), ledgerfixture.OpenBucket(t, location), source.Genesis
		restored, err := restore.Run(t.Context(), options)
		require.NoError(t, err)
		require.NotEmpty(t, restored.Warnings)
		requireOneRevocation(t, restored.NewLedger)
	}
	for _, damagedVersion := range []ledger.Version{keptVersion + 5, revocationVersion - 3, revocationVersion - 1} {
		damaged := source.BuildChunks(ledgerfixture.DamageVersions(damagedVersion))
		requireRestoredRevocation(damaged, restore.Options{Version: keptVersion})
		requireRestoredRevocation(damaged, restore.Options{Version: damagedVersion - 1, IncludeUnsigned: true})
		requireRestoredRevocation(source.BuildChunks(func(version ledger.Version, frame []byte) []byte {
			return map[bool][]byte{true: other.Frames[damagedVersion-1], false: frame}[version == damagedVersion]
		}), restore.Options{Version: keptVersion})
		recovered, err := runRecover(source, Options{AcceptLoss: true}, damaged)
		require.NoError(t, err)
		requireOneRevocation(t, recovered.NewLedger)
	}
}

func TestRevocationInAReplacedLogEntryStaysInForce(t *testing.T) {
	common := ledgerfixture.New(t).ExtendLedger(2, 'a')
	replaced, current := common.ExtendLedger(0, 'a'), common.ExtendLedger(0, 'a')
	replaced.AppendRevocation()
	version := replaced.GetLastVersion()
	replacement := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 3, Version: version}, Time: 1, Writes: []ledger.Write{{Key: []byte("key")}}}
	current.Frames = append(current.Frames, replacement.AppendFrame(nil))

	outdated := common.WriteSurvivor(common.BuildChunks(ledgerfixture.DamageVersions()))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(outdated, datadir.WALDirectoryName)})
	require.NoError(t, err)
	batch := transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: version, RecordCount: 1, Time: 1}, Frames: replaced.Frames[version-1]}
	_, err = log.Append([]wal.Update{{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2)), Data: batch.Encode()}}}})
	require.NoError(t, errors.Join(err, log.Close()))

	directories := []string{outdated, current.WriteSurvivor(current.BuildChunks(ledgerfixture.DamageVersions()))}
	recovered, err := runRecover(current, Options{Directories: directories})
	require.NoError(t, err)
	require.Equal(t, replacement.ID, recovered.Parent.TransactionID)
	requireOneRevocation(t, recovered.NewLedger)
}

func TestRevocationAfterADamagedIncrementStaysInForce(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	source.AppendRevocation()
	for _, damagedVersion := range []ledger.Version{13, 20} {
		location := t.TempDir()
		directory := filepath.Join(location, source.Genesis.LedgerID, "increments")
		require.NoError(t, os.MkdirAll(directory, 0o700))
		for first, last := range map[ledger.Version]ledger.Version{1: 11, 12: 17, 18: 22} {
			content := new(ledger.ChunkHeader).AppendEncoding(nil, source.Genesis)
			for version := first; version <= last; version++ {
				content = append(content, ledgerfixture.DamageVersions(damagedVersion)(version, bytes.Clone(source.Frames[version-1]))...)
			}
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first)), content, 0o600))
		}
		restored, err := runRestore(source, location, 10)
		require.NoError(t, err)
		requireOneRevocation(t, restored.NewLedger)

		// The survivor ends before the damage, so only the archive shows the later records.
		survivor := ledgerfixture.New(t).ExtendLedger(1, 'a').BuildChunks(ledgerfixture.DamageVersions())
		options := Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{ledgerfixture.OpenBucket(t, location)}}}
		_, err = runRecover(source, options, survivor)
		require.ErrorContains(t, err, "--accept-loss")
		options.AcceptLoss = true
		recovered, err := runRecover(source, options, survivor)
		require.NoError(t, err)
		requireOneRevocation(t, recovered.NewLedger)
		options.AcceptLoss = false
		_, err = runRecover(source, options, source.BuildChunks(ledgerfixture.DamageVersions()))
		require.NoError(t, err, "a survivor has every record of the damaged increment")
	}
}

func TestRevocationInAnIncrementOfASkippedChunkStaysInForce(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	source.AppendRevocation()
	source = source.ExtendLedger(4, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	open := chunks[len(chunks)-1]
	require.Greater(t, open.Name.FirstVersion, ledger.Version(23))
	location := t.TempDir()
	directory := filepath.Join(location, source.Genesis.LedgerID, "increments")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	writeIncrement := func(first, last ledger.Version, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first)), content, 0o600))
	}
	for first, last := range map[ledger.Version]ledger.Version{1: 11, 18: 22} {
		writeIncrement(first, last, append(new(ledger.ChunkHeader).AppendEncoding(nil, source.Genesis), slices.Concat(source.Frames[first-1:last]...)...))
	}
	writeIncrement(open.Name.FirstVersion, source.GetLastVersion(), open.Content)

	_, err := runRestore(source, location, 0)
	require.ErrorIs(t, err, ledgercopy.ErrRecordsUnreadable, "no snapshot follows the gap")
	restored, err := runRestore(source, location, 10)
	require.NoError(t, err)
	requireOneRevocation(t, restored.NewLedger)

	survivor := ledgerfixture.New(t).ExtendLedger(1, 'a').BuildChunks(ledgerfixture.DamageVersions())
	options := Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{ledgerfixture.OpenBucket(t, location)}}}
	_, err = runRecover(source, options, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	options.AcceptLoss = true
	recovered, err := runRecover(source, options, survivor)
	require.NoError(t, err)
	requireOneRevocation(t, recovered.NewLedger)
}
