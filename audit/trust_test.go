package audit

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// changingLedger is a testLedger whose members change.
type changingLedger struct {
	*testLedger
	membership *ledger.Membership
}

func newChangingLedger(t *testing.T) *changingLedger {
	l := generateLedger(t, 1, 40)
	return &changingLedger{testLedger: l, membership: l.genesis.GetMembership()}
}

// appendMembership appends the record that change makes of the current membership.
func (l *changingLedger) appendMembership(change func(*ledger.Membership)) ledger.Version {
	next := &ledger.Membership{
		Version: l.getNextID().Version, Principal: "admin", PreviousVersion: l.membership.Version,
		HighestID: l.membership.HighestID, Nodes: slices.Clone(l.membership.Nodes),
	}
	change(next)
	l.appendRecord(ledger.Record{Kind: ledger.KindMembership, Payload: next.AppendPayload(nil)})
	l.membership = next
	return next.Version
}

func (l *changingLedger) addLearner(next *ledger.Membership) {
	next.HighestID++
	member, signerKey, err := l.genesis.GenerateMember(next.HighestID, rand.NewChaCha8([32]byte{0, byte(next.HighestID)}))
	require.NoError(l.t, err)
	l.signerKeys[member.ID], l.members = signerKey, append(l.members, member)
	next.Nodes = append(next.Nodes, ledger.Node{Member: member, IsLearner: true})
}

func promoteLastMember(next *ledger.Membership) { next.Nodes[len(next.Nodes)-1].IsLearner = false }
func removeFirstMember(next *ledger.Membership) { next.Nodes = next.Nodes[1:] }

// appendSigned appends a checkpoint of version with the signatures of signerIDs, whoever they are.
func (l *changingLedger) appendSigned(version ledger.Version, signerIDs ...ledger.NodeID) {
	var tree ledger.Tree
	var checkpoint ledger.Checkpoint
	for index := range l.records[:version] {
		body := l.records[index].AppendFrame(nil)[ledger.FrameHeaderBytes:]
		tree.AppendLeaf(body)
		if checkpoint.MembershipHash = (ledger.Hash{}); l.records[index].Kind == ledger.KindMembership {
			checkpoint.MembershipHash = ledger.HashLeaf(body)
		}
	}
	checkpoint.Version, checkpoint.Root = version, tree.GetRootHash()
	l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: l.signCheckpoint(checkpoint, signerIDs...)})
}

// changeMembers makes a valid change, with records between its steps.
func (l *changingLedger) changeMembers(change func(*ledger.Membership)) {
	previous := l.membership.GetVoterIDs()
	version := l.appendMembership(change)
	l.appendWrites(5)
	l.appendSigned(version, previous[:len(previous)/2+1]...)
	l.appendWrites(10)
	voters := l.membership.GetVoterIDs()
	l.appendSigned(l.getLastVersion(), voters[(len(voters)-1)/2:]...)
}

func (l *changingLedger) appendWrites(count int) {
	for range count {
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte("value")})
	}
}

// replaceAllMembers leaves no key of trust.json in use.
func (l *changingLedger) replaceAllMembers() {
	for range l.genesis.Members {
		l.changeMembers(l.addLearner)
		l.changeMembers(promoteLastMember)
		l.changeMembers(removeFirstMember)
	}
}

func TestVerifyFollowsMembership(t *testing.T) {
	l := newChangingLedger(t)
	l.replaceAllMembers()
	result, err := l.verifyDirectory(l.writeDirectory())
	require.NoError(t, err)
	require.Equal(t, []ledger.NodeID{4, 5, 6}, result.Membership.GetVoterIDs())

	signedNote, chain, err := ledger.DecodeKeptCheckpoint(result.Checkpoint)
	require.NoError(t, err)
	require.Len(t, chain, 9)
	verifier, err := ledger.NewVerifier(l.genesis, chain...)
	require.NoError(t, err)
	_, err = verifier.OpenNote(signedNote)
	require.NoError(t, err)
	for index := range chain[:len(chain)-1] {
		_, err = ledger.NewVerifier(l.genesis, slices.Delete(slices.Clone(chain), index, index+1)...)
		require.ErrorIs(t, err, ledger.ErrInvalidMembership, "chain without handover %d", index)
	}
	_, err = Source{Directory: l.writeDirectory()}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Checkpoint: signedNote})
	require.NoError(t, err, "a complete audit needs no chain")
}

func TestVerifyResumesAtEveryStepOfAChange(t *testing.T) {
	l := newChangingLedger(t)
	l.replaceAllMembers()
	complete, chunks := l.records, l.encodeChunks()
	for length := 41; length < len(complete); length += 3 {
		l.records = complete[:length]
		earlier, err := l.verifyDirectory(l.writeDirectory())
		require.NoError(t, err)
		directory := writeChunks(t, chunks)
		for _, chunk := range chunks {
			if chunk.name.IsSealed() && chunk.name.LastVersion+testSnapshotInterval < earlier.SignedVersion {
				require.NoError(t, os.Remove(chunk.getPath(directory)))
			}
		}
		result, err := Source{Directory: directory}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Checkpoint: earlier.Checkpoint, Resume: true})
		require.NoError(t, err, "resume after %d records", length)
		require.Equal(t, l.membership, result.Membership)
	}
}

func TestVerifyRejectsForgedMembership(t *testing.T) {
	// Node 4 is a learner. The forger holds its key and that of node 3.
	for expectedError, forge := range map[string]func(*changingLedger){
		"signed by 1 of 3": func(l *changingLedger) { l.appendSigned(l.appendMembership(promoteLastMember), 3, 4) },
		"has no handover": func(l *changingLedger) {
			l.appendMembership(promoteLastMember)
			l.appendWrites(30)
			l.appendSigned(l.getLastVersion(), 2, 3)
		},
		"invalid membership: the membership record": func(l *changingLedger) {
			l.appendMembership(removeFirstMember)
			l.appendMembership(removeFirstMember)
		},
		"removes 2 members": func(l *changingLedger) {
			l.appendMembership(func(next *ledger.Membership) { next.Nodes = next.Nodes[2:] })
		},
		"must be a learner with an ID above 4": func(l *changingLedger) {
			removed := l.membership.Nodes[0]
			l.changeMembers(removeFirstMember)
			removed.IsLearner = true
			l.appendMembership(func(next *ledger.Membership) { next.Nodes = slices.Insert(next.Nodes, 0, removed) })
		},
		"signed by 1 of 2": func(l *changingLedger) {
			l.changeMembers(removeFirstMember)
			l.appendSigned(l.getLastVersion(), 1, 3)
		},
		"does not name the membership record": func(l *changingLedger) {
			version := l.appendMembership(promoteLastMember)
			l.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: l.signVersion(version, 1, 2)})
		},
	} {
		l := newChangingLedger(t)
		l.changeMembers(l.addLearner)
		forge(l)
		_, err := l.verifyDirectory(l.writeDirectory())
		requireCheckError(t, err, expectedError)
	}
}

func TestMembershipWithoutHandoverDoesNotCount(t *testing.T) {
	l := newChangingLedger(t)
	version := l.appendMembership(removeFirstMember)
	result, err := l.verifyDirectory(l.writeDirectory())
	require.NoError(t, err)
	require.Equal(t, []ledger.NodeID{1, 2, 3}, result.Membership.GetVoterIDs())
	require.Equal(t, version, result.PendingMembership.Version)
	require.Less(t, result.SignedVersion, version)
}
