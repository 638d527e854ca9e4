package cosign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/store"
)

func TestCopyThatDiffersFromItsDigestNeedsAMajorityOfOwnHashes(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, c *testCluster) {
		confirmer := Confirmer{NodeID: 5, GetVoterIDs: c.verifier.GetMembership().GetVoterIDs, AskPeer: NewAskFunc(c.sendRequest)}
		mismatch := &store.DigestMismatchError{State: c.getStatement(t, 1, Request{Index: 2, Priority: PriorityExport})}
		c.nodes[4].isDown.Store(true)
		require.NoError(t, confirmer.ConfirmMismatch(t.Context(), mismatch, t.Context().Err))
		c.nodes[3].isDown.Store(true)
		require.ErrorIs(t, confirmer.ConfirmMismatch(t.Context(), mismatch, t.Context().Err), store.ErrDamaged)
	})
}
