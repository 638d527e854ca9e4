package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"hubbard.example/ledgerkv/ledger"
)

func TestFormerVotersCannotExtendKeptCheckpoint(t *testing.T) {
	l := newChangingLedger(t)
	l.replaceAllMembers()
	afterChange, err := l.verifyDirectory(l.writeDirectory())
	require.NoError(t, err)
	_, chain, err := ledger.DecodeKeptCheckpoint(afterChange.Checkpoint)
	require.NoError(t, err)
	lastIndex := len(chain) - 1
	handover := ledger.EncodeKeptCheckpoint([]byte(chain[lastIndex].Checkpoint), chain[:lastIndex])
	l.appendWrites(5)
	tree := testonly.New(rfc6962.DefaultHasher)
	for index := range l.records {
		tree.AppendData(l.records[index].AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}

	for _, keptContent := range [][]byte{afterChange.Checkpoint, handover} {
		kept, err := ledger.OpenKeptCheckpoint(l.genesis, keptContent)
		require.NoError(t, err)
		hashes, err := tree.ConsistencyProof(uint64(kept.Version), tree.Size())
		require.NoError(t, err)
		verifyExtension := func(chainLength int, signerIDs ...ledger.NodeID) error {
			signed := ledger.SignedCheckpoint{Note: string(l.signVersion(l.getLastVersion(), signerIDs...)), Chain: chain[:chainLength]}
			proof := ledger.ConsistencyProof{FormatVersion: ledger.ProofFormatVersion, FromVersion: kept.Version, Hashes: hashes, SignedCheckpoint: signed}
			_, err := proof.Verify(l.genesis, keptContent)
			return err
		}
		require.NoError(t, verifyExtension(len(chain), 4, 5))
		require.ErrorContains(t, verifyExtension(0, 1, 2), "signed by former voters")
		require.ErrorContains(t, verifyExtension(lastIndex, 3, 4, 5), "signed by former voters")
	}
}
