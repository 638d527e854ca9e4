package node

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func TestMemberProofBindsTheVoterAndTheCertificate(t *testing.T) {
	genesis, keys, err := ledger.NewGenesis("test", ledger.DefaultChunkSizeBytes, 100, []ledger.NodeID{1, 2, 3}, 1000, rand.Reader)
	require.NoError(t, err)
	signer, err := ledger.NewSigner(genesis, keys[2])
	require.NoError(t, err)
	prover := memberProver{&Node{config: &config.Config{NodeID: 2, Genesis: genesis, Signer: signer}}}
	prover.members = newMemberState(Options{Config: prover.config})
	prover.unavailableReason.Store(new("starting"))
	certificate := []byte("certificate")
	proof, err := prover.CreateProof(certificate)
	require.NoError(t, err)

	require.NoError(t, prover.VerifyProof(2, certificate, proof))
	require.ErrorContains(t, prover.VerifyProof(3, certificate, proof), "lacks the signature")
	require.ErrorContains(t, prover.VerifyProof(2, []byte("other"), proof), "lacks the signature")
	require.ErrorContains(t, prover.VerifyProof(2, certificate, []byte(`{"chain":[{"record":"AA=="}]}`)), "handover 1 of 1")
	prover.members.storeKnownMembership(rejoin.KnownMembership{Current: genesis.GetMembership()})
	require.NoError(t, prover.VerifyProof(2, certificate, proof))

	laterMembership, otherKeyMembership := genesis.GetMembership(), genesis.GetMembership()
	laterMembership.Version += 5
	otherKeyMembership.Nodes[1].PublicKey = otherKeyMembership.Nodes[0].PublicKey
	for _, known := range []*ledger.Membership{laterMembership, otherKeyMembership} {
		prover.members.storeKnownMembership(rejoin.KnownMembership{Current: known})
		require.ErrorContains(t, prover.VerifyProof(2, certificate, proof), "lacks the receiver's membership")
	}
}
