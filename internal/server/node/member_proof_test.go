package node

import (
	"crypto/rand"
	"encoding/json"
	"slices"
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
	checkProofsWithHandovers(t)
}

// checkProofsWithHandovers verifies valid chains at a receiver that knows the removal of three of five voters.
func checkProofsWithHandovers(t *testing.T) {
	genesis, keys, err := ledger.NewGenesis("test", ledger.DefaultChunkSizeBytes, 100, []ledger.NodeID{1, 2, 3, 4, 5}, 1000, rand.Reader)
	require.NoError(t, err)
	signers := map[ledger.NodeID]*ledger.Signer{}
	for id, key := range keys {
		signers[id], err = ledger.NewSigner(genesis, key)
		require.NoError(t, err)
	}
	appendRemoval := func(chain []ledger.Handover, version ledger.Version, removedID ledger.NodeID, signerIDs ...ledger.NodeID) []ledger.Handover {
		verifier, err := ledger.NewVerifier(genesis, chain...)
		require.NoError(t, err)
		next := *verifier.GetMembership()
		next.PreviousVersion = next.Version
		next.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), func(node ledger.Node) bool { return node.ID == removedID })
		record := ledger.Record{ID: ledger.TransactionID{Term: 1, Version: version}, Kind: ledger.KindMembership, Payload: next.AppendPayload(nil)}
		body := record.AppendFrame(nil)[ledger.FrameHeaderBytes:]
		checkpoint := ledger.Checkpoint{Version: version, MembershipHash: ledger.HashLeaf(body)}
		signatures := map[ledger.NodeID][]byte{}
		for _, id := range signerIDs {
			signatures[id] = signers[id].SignCheckpoint(checkpoint)
		}
		return append(slices.Clip(chain), ledger.Handover{Record: body, Checkpoint: string(verifier.EncodeNote(checkpoint, signatures))})
	}
	knownChain := appendRemoval(nil, 10, 5, 1, 2, 3)
	knownChain = appendRemoval(knownChain, 20, 4, 1, 2, 3)
	knownChain = appendRemoval(knownChain, 30, 3, 1, 2)
	known, err := ledger.NewVerifier(genesis, knownChain...)
	require.NoError(t, err)
	prover := memberProver{&Node{config: &config.Config{NodeID: 1, Genesis: genesis}}}
	prover.members = newMemberState(Options{Config: prover.config})
	prover.members.storeKnownMembership(rejoin.KnownMembership{Current: known.GetMembership()})
	verifyChain := func(id ledger.NodeID, chain []ledger.Handover) error {
		certificate := []byte("certificate")
		proof, err := json.Marshal(memberProof{chain, signers[id].SignCertificate(certificate)})
		require.NoError(t, err)
		return prover.VerifyProof(id, certificate, proof)
	}

	require.ErrorContains(t, verifyChain(3, appendRemoval(nil, 40, 1, 3, 4, 5)), "lacks the receiver's membership", "later fork of former voters")
	extension := appendRemoval(knownChain, 40, 1, 1, 2)
	require.NoError(t, verifyChain(2, extension), "voter of an extension")
	require.ErrorContains(t, verifyChain(1, extension), "lacks the signature", "voter that the extension removes")
}
