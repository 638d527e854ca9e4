package replica

import (
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// A consensus.CommitOffer travels with the replies to its recipient's requests in the newly offered batches. The
// recipient holds them until the offer proves those batches committed. The leader still sends every reply
// when it commits, so an offer that is lost, dropped or delayed by a slow disk costs only its gain.

// maxHeldOffers bounds the offers that wait for this node's sync.
const maxHeldOffers = 64

type heldOffer struct {
	leaderID ledger.NodeID
	offer    consensus.CommitOffer
	replies  []forward.Reply
}

// sendCommitOffers runs on a leader with an active sequencer.
func (r *Replica) sendCommitOffers() {
	if r.applied.ClusterVersion < ledger.ClusterVersion3 {
		return
	}
	offer, recipientIDs := r.consensus.OfferCommit()
	if len(recipientIDs) == 0 {
		return
	}
	replies := r.sequencer.TakeOfferedReplies(offer.Position.Index, recipientIDs)
	for index, id := range recipientIDs {
		r.options.Network.Send(id, cluster.RequestStream, encodeCommitOffer(offer, replies[index]))
	}
}

func encodeCommitOffer(offer consensus.CommitOffer, replies []forward.Reply) []byte {
	return forward.AppendReplies(offer.AppendEncoding([]byte{byte(cluster.CommitOfferMessage)}), replies)
}

func decodeCommitOffer(leaderID ledger.NodeID, body []byte) (heldOffer, error) {
	decoder := codec.NewDecoder(body)
	held := heldOffer{leaderID: leaderID, offer: consensus.ReadCommitOffer(&decoder)}
	encodedReplies := decoder.ReadRemainder()
	err := decoder.Finish()
	if err == nil {
		held.replies, err = forward.DecodeReplies(encodedReplies)
	}
	if err != nil {
		return heldOffer{}, fmt.Errorf("decode commit offer: %w", err)
	}
	return held, nil
}

func (r *Replica) holdCommitOffer(held heldOffer) {
	if len(r.heldOffers) == maxHeldOffers {
		r.heldOffers = slices.Delete(r.heldOffers, 0, 1)
	}
	r.heldOffers = append(r.heldOffers, held)
}

func (r *Replica) advanceCommitOffers() {
	r.heldOffers = slices.DeleteFunc(r.heldOffers, func(held heldOffer) bool {
		state := r.consensus.AcceptOffer(held.leaderID, held.offer)
		if state == consensus.OfferCommitted && len(held.replies) > 0 {
			r.handleReplies(held.replies)
		}
		return state != consensus.OfferPending
	})
}
