package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestRecoverRefusesTwoHistoriesWithEqualTransactionIDs(t *testing.T) {
	common := newTestLedger(t).extendLedger(3, 'a')
	shorter, longer := newTestLocation(common.extendLedger(2, 'b')), common.extendLedger(5, 'c')
	chunks := longer.buildChunks(damageVersions())
	_, err := longer.runRecover(RecoverOptions{}, chunks, shorter.buildChunks(damageVersions()))
	require.ErrorIs(t, err, errSourcesDiverge)
	_, err = longer.runRecover(RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{openTestBucket(t, shorter.directory)}}}, chunks)
	require.ErrorIs(t, err, errSourcesDiverge)
}

func TestRecoverRefusesUnsignedRecordsThatContradictSignedOnes(t *testing.T) {
	rewritten := newTestLedger(t).extendLedger(3, 'a')
	authentic := rewritten.extendLedger(1, 'b')
	for index := range byte(20) {
		rewritten.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte{'k', 'a' + index}, Value: make([]byte, 100)}}})
	}
	_, err := authentic.runRecover(RecoverOptions{}, rewritten.buildChunks(damageVersions()), authentic.buildChunks(damageVersions()))
	require.ErrorIs(t, err, errSourcesDiverge)
}
