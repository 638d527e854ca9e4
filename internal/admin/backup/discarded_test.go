package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestRevocationInADiscardedTailStaysInForce(t *testing.T) {
	signed := newTestLedger(t).extendLedger(15, 'a')
	location := t.TempDir()
	_, err := signed.runBackup(openTestBucket(t, location))
	require.NoError(t, err)
	source, revoked := signed.extendLedger(0, 'a'), access.Record{Name: "gate", Revoked: true}
	source.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: transaction.GetPrincipalKey(revoked.Name), Value: revoked.Encode()}}})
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
		require.Len(t, created.LaterPrincipals, 1)
		require.True(t, created.LaterPrincipals[0].IsRevoked && created.LaterPrincipals[0].IsReduced)
	}
}
