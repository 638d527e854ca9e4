package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// writeHistory returns options whose location has a backup of signed, and the later records of l.
func (l *testLedger) writeHistory(signed *testLedger) RecoverOptions {
	location := newTestLocation(signed)
	bucket := openTestBucket(l.t, location.directory)
	for _, chunk := range l.buildChunks(damageVersions()) {
		if chunk.name.IsSealed() {
			require.NoError(l.t, os.MkdirAll(filepath.Dir(location.getChunkPath(chunk.name)), 0o700))
			location.replaceChunk(chunk.name, chunk.content)
			continue
		}
		destination := archive.Destination{Archive: archive.New(bucket, l.genesis.LedgerID)}
		require.NoError(l.t, destination.WriteTail(l.t.Context(), chunk.name.FirstVersion, l.getLastVersion(), chunk.content))
	}
	return RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{bucket}}}
}

func (l *testLedger) appendPut(value string) {
	l.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte(value), Value: []byte(value)}}})
}

func TestRecoverNeedsConsentForUnsignedRecordsOfALocation(t *testing.T) {
	lagging := newTestLedger(t).extendLedger(1, 'a')
	signed, survivor := lagging.extendLedger(4, 'a'), lagging.buildChunks(damageVersions())
	// The longer tail spans several chunks.
	for _, putCount := range []int{1, 200} {
		source := signed.extendLedger(0, 'a')
		for range putCount {
			source.appendPut("unsigned")
		}
		source.appendRevocation()
		options := source.writeHistory(signed)
		_, err := source.runRecover(options, survivor)
		require.ErrorContains(t, err, "--include-unsigned")

		result, err := source.runRecover(options, source.buildChunks(damageVersions()))
		require.NoError(t, err, "a survivor has the records")
		require.Empty(t, result.Warnings)

		options.AcceptLoss = true
		result, err = source.runRecover(options, survivor)
		require.NoError(t, err)
		require.Equal(t, source.computeRoot(signed.getLastVersion()-1).String(), result.Parent.TreeRoot)
		require.True(t, result.MayLoseWrites)
		require.Len(t, result.Warnings, 1)
		require.Contains(t, result.Warnings[0], "--include-unsigned")
		requireOneRevocation(t, result.NewLedger)

		options.IncludeUnsigned = true
		for _, options.AcceptLoss = range []bool{false, true} {
			result, err = source.runRecover(options, survivor)
			require.NoError(t, err)
			require.Equal(t, source.computeRoot(source.getLastVersion()).String(), result.Parent.TreeRoot)
			require.Contains(t, result.Warnings[0], "without a signature")
		}
	}
}

func TestUnsignedRecordOfALocationNeverReplacesALoggedOne(t *testing.T) {
	signed := newTestLedger(t).extendLedger(2, 'a')
	survivor := signed.writeLoggingSurvivor(0, loggedWrite{2, "genuine"})
	genuine, altered := signed.extendLedger(0, 'a'), signed.extendLedger(0, 'a')
	genuine.appendPut("genuine")
	_, err := signed.recoverDirectories(genuine.writeHistory(signed), survivor)
	require.NoError(t, err, "the log confirms the record")

	altered.appendPut("altered")
	altered.appendPut("later")
	options := altered.writeHistory(signed)
	for _, options.IncludeUnsigned = range []bool{true, false} {
		_, err = signed.recoverDirectories(options, survivor)
		require.ErrorContains(t, err, "--accept-loss")
	}
	options.AcceptLoss = true
	result, err := signed.recoverDirectories(options, survivor)
	require.NoError(t, err)
	require.Equal(t, genuine.computeRoot(genuine.getLastVersion()).String(), result.Parent.TreeRoot)
}

func TestRecoverRefusesAFutureTimeInTheLastCheckpointRecordOfALocation(t *testing.T) {
	lagging := newTestLedger(t).extendLedger(1, 'a')
	source := lagging.extendLedger(1, 'a')
	var record ledger.Record
	require.NoError(t, record.DecodeBody(source.frames[len(source.frames)-1][ledger.FrameHeaderBytes:]))
	record.Time = ledger.NewTimestamp(time.Now().AddDate(1, 0, 0))
	source.frames[len(source.frames)-1] = record.AppendFrame(nil)
	_, err := source.runRecover(source.writeHistory(lagging), lagging.buildChunks(damageVersions()))
	require.ErrorContains(t, err, "--include-unsigned")
}

// appendCheckpoint signs every record of l.
func (l *testLedger) appendCheckpoint(signers map[ledger.NodeID]*ledger.Signer) {
	checkpoint, signatures := l.verifier.NewCheckpoint(l.getLastVersion(), l.computeRoot(l.getLastVersion())), map[ledger.NodeID][]byte{}
	for id, signer := range signers {
		signatures[id] = signer.SignCheckpoint(checkpoint)
	}
	note := l.verifier.EncodeNote(checkpoint, signatures)
	l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: note})
	var err error
	l.verifier, _, err = l.verifier.AddCheckpointRecord(note)
	require.NoError(l.t, err)
}

func TestRecoverCountsThePreviousVotersUntilAChangeIsSettled(t *testing.T) {
	source := newTestLedger(t).extendLedger(1, 'a')
	member, key, err := source.genesis.GenerateMember(2, rand.NewChaCha8([32]byte{2}))
	require.NoError(t, err)
	signer, err := ledger.NewSigner(source.genesis, key)
	require.NoError(t, err)
	signers := map[ledger.NodeID]*ledger.Signer{1: source.signer, 2: signer}
	appendHandover := func(isLearner bool) {
		next := *source.verifier.GetMembership()
		next.PreviousVersion, next.HighestID = next.Version, 2
		next.Nodes = append(slices.Clone(next.Nodes[:1]), ledger.Node{Member: member, IsLearner: isLearner})
		source.appendRecord(ledger.Record{Kind: ledger.KindMembership, Payload: next.AppendPayload(nil)})
		source.verifier, err = source.verifier.AddMembershipRecord(source.frames[len(source.frames)-1][ledger.FrameHeaderBytes:])
		require.NoError(t, err)
		source.appendCheckpoint(signers)
	}
	recoverFromSecondNode := func() *RecoverResult {
		directory := source.writeSurvivor(source.buildChunks(damageVersions()))
		identity := fmt.Appendf(nil, `{"ledger_id":%q,"node_id":2}`, source.genesis.LedgerID)
		require.NoError(t, os.WriteFile(filepath.Join(directory, datadir.IdentityFileName), identity, 0o600))
		log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, datadir.WALDirectoryName), MaxSegmentBytes: 64 << 10})
		require.NoError(t, err)
		_, err = log.Append([]wal.Update{{Metadata: (&rejoin.Metadata{Disk: rejoin.DiskIntact}).Encode()}})
		require.NoError(t, err)
		require.NoError(t, log.Close())
		result, err := source.recoverDirectories(RecoverOptions{}, directory)
		require.NoError(t, err)
		require.Equal(t, []ledger.NodeID{1}, result.MissingIDs)
		return result
	}
	appendHandover(true)
	source.appendCheckpoint(signers)
	appendHandover(false)
	require.True(t, recoverFromSecondNode().MayLoseWrites, "the previous voter is missing")
	source.appendCheckpoint(signers)
	require.False(t, recoverFromSecondNode().MayLoseWrites, "node 2 is in every majority")
}
