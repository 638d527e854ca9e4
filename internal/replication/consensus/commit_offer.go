package consensus

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// If the leader's site holds one voter less than a majority, any voter of another site completes that majority.
// The leader tells those voters which entries its site has synced. Each then knows them to be committed once it has
// synced them itself, which is a round trip before the leader's notice. journal/decisions/275-commit-offers.md has the figures.
//
// Invariants:
//
//  1. A follower accepts an offer only where the leader would count its acknowledgement: in the offer's
//     term, with the entry synced, and with the same incarnations, so that no counted disk is known to be lost.
//  2. An offered entry may be committed and visible before the leader knows it. Every read index covers it.
//  3. No offer covers an unapplied configuration change, so the majority that an offer
//     counts is still Raft's when the follower completes it.

// maxOfferQueueDelay bounds the queue on a link whose follower gets offers, since reads wait for the offered entries.
const maxOfferQueueDelay = 30 * time.Millisecond

// offerContext marks the heartbeat with which a follower raises its own commit index. No context of Raft has this length.
var offerContext = []byte{0}

// CommitOffer states that one voter less than a majority has synced the leader's log through Position.
type CommitOffer struct {
	Position cluster.LogPosition
	// incarnations is the encoding of those whose acknowledgements the leader has counted.
	incarnations []byte
}

// AppendEncoding appends the input of ReadCommitOffer.
func (o CommitOffer) AppendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendUvarint(buffer, o.Position.Term), o.Position.Index), o.incarnations)
}

// ReadCommitOffer returns an offer that aliases the decoder's input.
func ReadCommitOffer(decoder *codec.Decoder) CommitOffer {
	position := cluster.LogPosition{Term: ledger.Term(decoder.ReadUvarint()), Index: cluster.LogIndex(decoder.ReadUvarint())}
	return CommitOffer{Position: position, incarnations: decoder.ReadBytes()}
}

// OfferCommit runs on a leader whose members all know offers. It returns the followers
// to which the caller sends the offer, or none if that would not be news to any.
func (n *Node) OfferCommit() (_ CommitOffer, recipientIDs []ledger.NodeID) {
	l := &n.leadership
	if !n.detector.IsMajorityDistant() || n.applied.index < max(l.firstIndex, l.changeIndex) {
		return CommitOffer{}, nil
	}
	index, nearCount, voterCount := n.disk.lastPosition.Index, 0, 0
	distantIDs := make([]ledger.NodeID, 0, typicalVoterCount)
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner {
			return
		}
		voterCount++
		if id := ledger.NodeID(raftID); !n.detector.IsDistant(id) {
			index, nearCount = min(index, cluster.LogIndex(progress.Match)), nearCount+1
		} else if progress.State == tracker.StateReplicate {
			distantIDs = append(distantIDs, id)
		}
	})
	if nearCount+1 < cluster.GetMajority(voterCount) || index <= max(n.state.CommitIndex, n.offeredIndex) {
		return CommitOffer{}, nil
	}
	for _, id := range distantIDs {
		isCurrent := n.supportsVersion3(id) && n.detector.IsResponsive(id) && l.sender.HasSent(id, index)
		if isCurrent && n.detector.GetLinkEstimate(n.getFirstHopID(id)).QueueDelay <= maxOfferQueueDelay {
			recipientIDs = append(recipientIDs, id)
			n.offeredIndex, l.getPacedFollower(id).offeredIndex = index, uint64(index)
		}
	}
	return CommitOffer{Position: cluster.LogPosition{Term: n.state.Term, Index: index}, incarnations: n.disk.getIncarnationEncoding()}, recipientIDs
}

// OfferState is what a follower makes of a CommitOffer.
type OfferState uint8

// The values of OfferState.
const (
	// OfferObsolete proves nothing, now or later.
	OfferObsolete OfferState = iota
	// OfferPending waits for this node's sync.
	OfferPending
	// OfferCommitted means that the entry at the offer's position is committed.
	OfferCommitted
)

// AcceptOffer raises the commit index as far as an offer of leaderID proves it.
func (n *Node) AcceptOffer(leaderID ledger.NodeID, offer CommitOffer) OfferState {
	isCurrent := n.state.Role == cluster.RoleFollower && n.state.Term == offer.Position.Term && n.state.LeaderID == leaderID
	if !isCurrent || !bytes.Equal(offer.incarnations, n.disk.getIncarnationEncoding()) {
		return OfferObsolete
	}
	// A log that has an entry of the leader's term equals the leader's log through that entry.
	synced := n.disk.writer.syncedPosition
	if synced.Term != offer.Position.Term || synced.Index < offer.Position.Index {
		return OfferPending
	}
	if offer.Position.Index > n.state.CommitIndex {
		// Raft has no other input for a commit index.
		n.stepRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leaderID)), To: new(uint64(n.options.NodeID)), Term: new(uint64(n.state.Term)),
			Commit: new(uint64(offer.Position.Index)), Context: offerContext,
		})
	}
	return OfferCommitted
}

// applyOffers drops the responses to the heartbeats of AcceptOffer, and makes the read indexes of ready cover the offered entries.
func (n *Node) applyOffers(ready *raft.Ready) {
	ready.Messages = slices.DeleteFunc(ready.Messages, func(message *raftpb.Message) bool {
		return message.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(message.Context, offerContext)
	})
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgReadIndexResp {
			message.Index = new(max(message.GetIndex(), uint64(n.offeredIndex)))
		}
	}
	for index := range ready.ReadStates {
		ready.ReadStates[index].Index = max(ready.ReadStates[index].Index, uint64(n.offeredIndex))
	}
	// The first output after a leadership may still hold that leadership's read indexes.
	if n.state.Role != cluster.RoleLeader {
		n.offeredIndex = 0
	}
}
