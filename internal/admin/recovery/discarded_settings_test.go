package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestRecoveryMergesTheSettingsAfterDamage(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(4, 'a')
	damagedVersion := source.GetLastVersion() - 3
	source.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{
		{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: "customs-hold", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}})},
		{Key: []byte(succession.SettingsKey), Value: succession.Settings{PublicKey: "later"}.Encode()},
	}})
	source = source.ExtendLedger(4, 'a')
	recovered, err := runRecover(source, Options{AcceptLoss: true}, source.BuildChunks(ledgerfixture.DamageVersions(damagedVersion)))
	require.NoError(t, err)
	var names []string
	for _, change := range recovered.LaterSettings {
		names = append(names, change.Name)
	}
	require.Equal(t, []string{"customs-hold", "later"}, names)
}
