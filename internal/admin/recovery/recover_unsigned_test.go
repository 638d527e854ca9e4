package recovery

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

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// writeHistory returns options whose location has a backup of signed, and the later records of l.
func writeHistory(l *ledgerfixture.Ledger, signed *ledgerfixture.Ledger) Options {
	location := ledgerfixture.NewLocation(signed)
	bucket := ledgerfixture.OpenBucket(l.T, location.Directory)
	for _, chunk := range l.BuildChunks(ledgerfixture.DamageVersions()) {
		if chunk.Name.IsSealed() {
			require.NoError(l.T, os.MkdirAll(filepath.Dir(location.GetChunkPath(chunk.Name)), 0o700))
			location.ReplaceChunk(chunk.Name, chunk.Content)
			continue
		}
		destination := archive.Destination{Archive: archive.New(bucket, l.Genesis.LedgerID)}
		require.NoError(l.T, destination.WriteTail(l.T.Context(), chunk.Name.FirstVersion, l.GetLastVersion(), chunk.Content))
	}
	return Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{bucket}}}
}

func TestRecoverNeedsConsentForUnsignedRecordsOfALocation(t *testing.T) {
	lagging := ledgerfixture.New(t).ExtendLedger(1, 'a')
	signed, survivor := lagging.ExtendLedger(4, 'a'), lagging.BuildChunks(ledgerfixture.DamageVersions())
	// The longer tail spans several chunks.
	for _, putCount := range []int{1, 200} {
		source := signed.ExtendLedger(0, 'a')
		for range putCount {
			source.AppendPut("unsigned")
		}
		source.AppendRevocation()
		options := writeHistory(source, signed)
		_, err := runRecover(source, options, survivor)
		require.ErrorContains(t, err, "--include-unsigned")

		result, err := runRecover(source, options, source.BuildChunks(ledgerfixture.DamageVersions()))
		require.NoError(t, err, "a survivor has the records")
		require.Empty(t, result.Warnings)

		options.AcceptLoss = true
		result, err = runRecover(source, options, survivor)
		require.NoError(t, err)
		require.Equal(t, source.ComputeRoot(signed.GetLastVersion()-1).String(), result.Parent.TreeRoot)
		require.True(t, result.MayLoseWrites)
		require.Len(t, result.Warnings, 1)
		require.Contains(t, result.Warnings[0], "--include-unsigned")
		requireOneRevocation(t, result.NewLedger)

		options.IncludeUnsigned = true
		for _, options.AcceptLoss = range []bool{false, true} {
			result, err = runRecover(source, options, survivor)
			require.NoError(t, err)
			require.Equal(t, source.ComputeRoot(source.GetLastVersion()).String(), result.Parent.TreeRoot)
			require.Contains(t, result.Warnings[0], "without a signature")
		}
	}
}

func TestUnsignedRecordOfALocationNeverReplacesALoggedOne(t *testing.T) {
	signed := ledgerfixture.New(t).ExtendLedger(2, 'a')
	survivor := writeLoggingSurvivor(signed, 0, loggedWrite{2, "genuine"})
	genuine, altered := signed.ExtendLedger(0, 'a'), signed.ExtendLedger(0, 'a')
	genuine.AppendPut("genuine")
	_, err := recoverDirectories(signed, writeHistory(genuine, signed), survivor)
	require.NoError(t, err, "the log confirms the record")

	altered.AppendPut("altered")
	altered.AppendPut("later")
	options := writeHistory(altered, signed)
	for _, options.IncludeUnsigned = range []bool{true, false} {
		_, err = recoverDirectories(signed, options, survivor)
		require.ErrorContains(t, err, "--accept-loss")
	}
	options.AcceptLoss = true
	result, err := recoverDirectories(signed, options, survivor)
	require.NoError(t, err)
	require.Equal(t, genuine.ComputeRoot(genuine.GetLastVersion()).String(), result.Parent.TreeRoot)
}

func TestRecoverRefusesAFutureTimeInTheLastCheckpointRecordOfALocation(t *testing.T) {
	lagging := ledgerfixture.New(t).ExtendLedger(1, 'a')
	source := lagging.ExtendLedger(1, 'a')
	var record ledger.Record
	require.NoError(t, record.DecodeBody(source.Frames[len(source.Frames)-1][ledger.FrameHeaderBytes:]))
	record.Time = ledger.NewTimestamp(time.Now().AddDate(1, 0, 0))
	source.Frames[len(source.Frames)-1] = record.AppendFrame(nil)
	_, err := runRecover(source, writeHistory(source, lagging), lagging.BuildChunks(ledgerfixture.DamageVersions()))
	require.ErrorContains(t, err, "--include-unsigned")
}

func TestRecoverCountsThePreviousVotersUntilAChangeIsSettled(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(1, 'a')
	member, key, err := source.Genesis.GenerateMember(2, rand.NewChaCha8([32]byte{2}))
	require.NoError(t, err)
	signer, err := ledger.NewSigner(source.Genesis, key)
	require.NoError(t, err)
	signers := map[ledger.NodeID]*ledger.Signer{1: source.Signer, 2: signer}
	appendHandover := func(isLearner bool) {
		next := *source.Verifier.GetMembership()
		next.PreviousVersion, next.HighestID = next.Version, 2
		next.Nodes = append(slices.Clone(next.Nodes[:1]), ledger.Node{Member: member, IsLearner: isLearner})
		source.AppendRecord(ledger.Record{Kind: ledger.KindMembership, Payload: next.AppendPayload(nil)})
		source.Verifier, err = source.Verifier.AddMembershipRecord(source.Frames[len(source.Frames)-1][ledger.FrameHeaderBytes:])
		require.NoError(t, err)
		source.AppendCheckpoint(signers)
	}
	recoverFromSecondNode := func() *Result {
		directory := source.WriteSurvivor(source.BuildChunks(ledgerfixture.DamageVersions()))
		identity := fmt.Appendf(nil, `{"ledger_id":%q,"node_id":2}`, source.Genesis.LedgerID)
		require.NoError(t, os.WriteFile(filepath.Join(directory, datadir.IdentityFileName), identity, 0o600))
		log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, datadir.WALDirectoryName), MaxSegmentBytes: 64 << 10})
		require.NoError(t, err)
		_, err = log.Append([]wal.Update{{Metadata: (&rejoin.Metadata{Disk: rejoin.DiskIntact}).Encode()}})
		require.NoError(t, err)
		require.NoError(t, log.Close())
		result, err := recoverDirectories(source, Options{}, directory)
		require.NoError(t, err)
		require.Equal(t, []ledger.NodeID{1}, result.MissingIDs)
		return result
	}
	appendHandover(true)
	source.AppendCheckpoint(signers)
	appendHandover(false)
	require.True(t, recoverFromSecondNode().MayLoseWrites, "the previous voter is missing")
	source.AppendCheckpoint(signers)
	require.False(t, recoverFromSecondNode().MayLoseWrites, "node 2 is in every majority")
}
