package backup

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

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

func TestRevocationInADiscardedTailStaysInForce(t *testing.T) {
	signed := newTestLedger(t).extendLedger(15, 'a')
	location := t.TempDir()
	_, err := signed.runBackup(openTestBucket(t, location))
	require.NoError(t, err)
	source := signed.extendLedger(0, 'a')
	source.appendRevocation()
	chunks := source.buildChunks(damageVersions())
	tail := chunks[len(chunks)-1]
	destination := archive.Destination{Archive: archive.New(openTestBucket(t, location), source.genesis.LedgerID)}
	require.NoError(t, destination.WriteTail(t.Context(), tail.name.FirstVersion, source.getLastVersion(), tail.content))

	restored, err := source.runRestore(location, 0)
	require.NoError(t, err)
	recovered, err := source.runRecover(RecoverOptions{AcceptLoss: true}, source.buildChunks(damageVersions(50)))
	require.NoError(t, err)
	for _, created := range []*NewLedger{restored.NewLedger, recovered.NewLedger} {
		require.Less(t, created.Parent.TransactionID.Version, source.getLastVersion())
		requireOneRevocation(t, created)
	}
}

func (l *testLedger) appendRevocation() {
	revoked := access.Record{Name: "gate", Revoked: true}
	l.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: transaction.GetPrincipalKey(revoked.Name), Value: revoked.Encode()}}})
}

func requireOneRevocation(t *testing.T, created *NewLedger) {
	t.Helper()
	require.Len(t, created.LaterPrincipals, 1)
	require.True(t, created.LaterPrincipals[0].IsRevoked && created.LaterPrincipals[0].IsReduced)
}

func TestRevocationAfterDamageStaysInForce(t *testing.T) {
	const keptVersion, revocationVersion = 20, 42
	source, other := newTestLedger(t).extendLedger(4, 'a'), newTestLedger(t).extendLedger(4, 'b')
	source.appendRevocation()
	source = source.extendLedger(4, 'a')
	location := t.TempDir()
	_, err := source.runBackup(openTestBucket(t, location))
	require.NoError(t, err)
	requireRestoredRevocation := func(chunks []testChunk, options RestoreOptions) {
		for _, chunk := range chunks[:len(chunks)-1] {
			require.NoError(t, os.WriteFile(filepath.Join(location, source.genesis.LedgerID, "ledger", chunk.name.String()), chunk.content, 0o600))
		}
		options.Target, options.Bucket, options.Genesis = source.newDryRun(), openTestBucket(t, location), source.genesis
		restored, err := Restore(t.Context(), options)
		require.NoError(t, err)
		require.NotEmpty(t, restored.Warnings)
		requireOneRevocation(t, restored.NewLedger)
	}
	for _, damagedVersion := range []ledger.Version{keptVersion + 5, revocationVersion - 3, revocationVersion - 1} {
		damaged := source.buildChunks(damageVersions(damagedVersion))
		requireRestoredRevocation(damaged, RestoreOptions{Version: keptVersion})
		requireRestoredRevocation(damaged, RestoreOptions{Version: damagedVersion - 1, IncludeUnsigned: true})
		requireRestoredRevocation(source.buildChunks(func(version ledger.Version, frame []byte) []byte {
			return map[bool][]byte{true: other.frames[damagedVersion-1], false: frame}[version == damagedVersion]
		}), RestoreOptions{Version: keptVersion})
		recovered, err := source.runRecover(RecoverOptions{AcceptLoss: true}, damaged)
		require.NoError(t, err)
		requireOneRevocation(t, recovered.NewLedger)
	}
}

func TestRevocationInAReplacedLogEntryStaysInForce(t *testing.T) {
	common := newTestLedger(t).extendLedger(2, 'a')
	replaced, current := common.extendLedger(0, 'a'), common.extendLedger(0, 'a')
	replaced.appendRevocation()
	version := replaced.getLastVersion()
	replacement := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 3, Version: version}, Time: 1, Writes: []ledger.Write{{Key: []byte("key")}}}
	current.frames = append(current.frames, replacement.AppendFrame(nil))

	outdated := common.writeSurvivor(common.buildChunks(damageVersions()))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(outdated, datadir.WALDirectoryName)})
	require.NoError(t, err)
	batch := transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: version, RecordCount: 1, Time: 1}, Frames: replaced.frames[version-1]}
	_, err = log.Append([]wal.Update{{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2)), Data: batch.Encode()}}}})
	require.NoError(t, errors.Join(err, log.Close()))

	directories := []string{outdated, current.writeSurvivor(current.buildChunks(damageVersions()))}
	recovered, err := current.runRecover(RecoverOptions{Directories: directories})
	require.NoError(t, err)
	require.Equal(t, replacement.ID, recovered.Parent.TransactionID)
	requireOneRevocation(t, recovered.NewLedger)
}

func TestRevocationAfterADamagedIncrementStaysInForce(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	source.appendRevocation()
	for _, damagedVersion := range []ledger.Version{13, 20} {
		location := t.TempDir()
		directory := filepath.Join(location, source.genesis.LedgerID, "increments")
		require.NoError(t, os.MkdirAll(directory, 0o700))
		for first, last := range map[ledger.Version]ledger.Version{1: 11, 12: 17, 18: 22} {
			content := new(ledger.ChunkHeader).AppendEncoding(nil, source.genesis)
			for version := first; version <= last; version++ {
				content = append(content, damageVersions(damagedVersion)(version, bytes.Clone(source.frames[version-1]))...)
			}
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first)), content, 0o600))
		}
		restored, err := source.runRestore(location, 10)
		require.NoError(t, err)
		requireOneRevocation(t, restored.NewLedger)

		// The survivor ends before the damage, so only the archive shows the later records.
		survivor := newTestLedger(t).extendLedger(1, 'a').buildChunks(damageVersions())
		options := RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{openTestBucket(t, location)}}}
		_, err = source.runRecover(options, survivor)
		require.ErrorContains(t, err, "--accept-loss")
		options.AcceptLoss = true
		recovered, err := source.runRecover(options, survivor)
		require.NoError(t, err)
		requireOneRevocation(t, recovered.NewLedger)
		options.AcceptLoss = false
		_, err = source.runRecover(options, source.buildChunks(damageVersions()))
		require.NoError(t, err, "a survivor has every record of the damaged increment")
	}
}

func TestRevocationInAnIncrementOfASkippedChunkStaysInForce(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	source.appendRevocation()
	source = source.extendLedger(4, 'a')
	chunks := source.buildChunks(damageVersions())
	open := chunks[len(chunks)-1]
	require.Greater(t, open.name.FirstVersion, ledger.Version(23))
	location := t.TempDir()
	directory := filepath.Join(location, source.genesis.LedgerID, "increments")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	writeIncrement := func(first, last ledger.Version, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first)), content, 0o600))
	}
	for first, last := range map[ledger.Version]ledger.Version{1: 11, 18: 22} {
		writeIncrement(first, last, append(new(ledger.ChunkHeader).AppendEncoding(nil, source.genesis), slices.Concat(source.frames[first-1:last]...)...))
	}
	writeIncrement(open.name.FirstVersion, source.getLastVersion(), open.content)

	_, err := source.runRestore(location, 0)
	require.ErrorIs(t, err, errRecordsUnreadable, "no snapshot follows the gap")
	restored, err := source.runRestore(location, 10)
	require.NoError(t, err)
	requireOneRevocation(t, restored.NewLedger)

	survivor := newTestLedger(t).extendLedger(1, 'a').buildChunks(damageVersions())
	options := RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{openTestBucket(t, location)}}}
	_, err = source.runRecover(options, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	options.AcceptLoss = true
	recovered, err := source.runRecover(options, survivor)
	require.NoError(t, err)
	requireOneRevocation(t, recovered.NewLedger)
}
