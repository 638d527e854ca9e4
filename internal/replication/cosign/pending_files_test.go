package cosign

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

func TestReturningVotersJudgeTheHashesOfEveryCopiedFile(t *testing.T) {
	const alteredID = 2
	for _, sourceIDs := range []struct{ base, delta ledger.NodeID }{{1, 1}, {alteredID, 1}, {1, alteredID}} {
		runWithCluster(t, alteredID, func(t *testing.T, c *testCluster) {
			base := c.getStatement(t, sourceIDs.base, Request{Index: 2, Priority: PriorityExport})
			delta := c.getStatement(t, sourceIDs.delta, Request{Index: 2, IsDelta: true})
			newConfirmer := func(unconfirmedErr error) *Confirmer {
				return &Confirmer{NodeID: 5, GetVoterIDs: c.verifier.GetMembership().GetVoterIDs, AskPeer: NewAskFunc(c.sendRequest),
					OnUnconfirmed: func(ledger.NodeID, bool) error { return unconfirmedErr }}
			}
			errMissing, pending := errors.New("a witness is missing"), new(PendingFiles)
			require.Error(t, newConfirmer(errMissing).ConfirmPendingFiles(t.Context(), pending), "without hashes")
			for _, node := range c.nodes {
				node.isDown.Store(true)
			}
			copying := newConfirmer(nil)
			copying.Pending = pending
			require.ErrorIs(t, copying.ConfirmDeltaByMajority(t.Context(), delta, sourceIDs.delta), ErrNoMajority)
			require.NoError(t, copying.ConfirmDelta(t.Context(), delta, sourceIDs.delta))
			require.NoError(t, copying.ConfirmBase(t.Context(), base, sourceIDs.base, t.Context().Err))
			require.Error(t, newConfirmer(errMissing).ConfirmPendingFiles(t.Context(), pending), "while the voters are down")
			for _, node := range c.nodes {
				node.isDown.Store(false)
			}
			if err := newConfirmer(errMissing).ConfirmPendingFiles(t.Context(), pending); sourceIDs.base == sourceIDs.delta {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, store.ErrDamaged)
			}
		})
	}
}
