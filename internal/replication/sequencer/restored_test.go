package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoredLedgerExecutesOnlyTaggedRequests(t *testing.T) {
	p := newPrincipalTest(t)
	genesis := *p.sequencer.options.Genesis
	genesis.Parent = &ledger.Parent{Genesis: p.sequencer.options.Genesis}
	p.sequencer.options.Genesis = &genesis
	p.enqueueWrite(1, "clerk", 1, []byte("key"))
	p.enqueueWrite(2, "clerk"+ledger.GetClientTag(genesis.LedgerID), 1, []byte("key"))
	p.evaluateRequests()
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{1: transaction.LedgerRestored, 2: transaction.Committed}, p.replies)
}
