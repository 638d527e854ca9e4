package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestRecoverRefusesTwoHistoriesWithEqualTransactionIDs(t *testing.T) {
	common := ledgerfixture.New(t).ExtendLedger(3, 'a')
	shorter, longer := ledgerfixture.NewLocation(common.ExtendLedger(2, 'b')), common.ExtendLedger(5, 'c')
	chunks := longer.BuildChunks(ledgerfixture.DamageVersions())
	_, err := runRecover(longer, Options{}, chunks, shorter.BuildChunks(ledgerfixture.DamageVersions()))
	require.ErrorIs(t, err, errSourcesDiverge)
	_, err = runRecover(longer, Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{ledgerfixture.OpenBucket(t, shorter.Directory)}}}, chunks)
	require.ErrorIs(t, err, errSourcesDiverge)
}

func TestRecoverRefusesUnsignedRecordsThatContradictSignedOnes(t *testing.T) {
	rewritten := ledgerfixture.New(t).ExtendLedger(3, 'a')
	authentic := rewritten.ExtendLedger(1, 'b')
	for index := range byte(20) {
		rewritten.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte{'k', 'a' + index}, Value: make([]byte, 100)}}})
	}
	_, err := runRecover(authentic, Options{}, rewritten.BuildChunks(ledgerfixture.DamageVersions()), authentic.BuildChunks(ledgerfixture.DamageVersions()))
	require.ErrorIs(t, err, errSourcesDiverge)
}
