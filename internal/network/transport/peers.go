package transport

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/session"
	"hubbard.example/ledgerkv/ledger"
)

// maxPeerStateCount bounds the known nodes, beyond which no non-member may connect.
const maxPeerStateCount = 64

// errRemoved is a peer's refusal of a node that it knows to be retired.
var errRemoved = errors.New("that node was removed from the cluster")

// Peers says whom a Transport dials and whom it refuses.
//
// Any other node of the ledger is a non-member: it may send messages, but is not
// answered. That is how a node with an outdated member list learns the current one.
type Peers struct {
	// Addresses holds the address to dial for each peer. An entry for this node is ignored.
	Addresses map[ledger.NodeID]string
	// IsRetired reports whether a node was removed. It may be nil.
	IsRetired func(ledger.NodeID) bool
}

// peerTable is replaced, never modified.
type peerTable struct {
	states    map[ledger.NodeID]*peerState
	isRetired func(ledger.NodeID) bool
}

type peerState struct {
	id ledger.NodeID
	// address is empty for a non-member, whose links never dial.
	address string
	// ctx ends when the peer leaves the table or the Transport closes.
	ctx        context.Context
	cancel     context.CancelFunc
	client     *http.Transport
	links      [linkmeter.ChannelCount]*link
	receivers  [linkmeter.ChannelCount]*receiver
	refusalLog rate.Sometimes
	meter      session.SharedMeter
	// handshakeTimeoutCount counts the handshakes that have timed out since the last activation.
	handshakeTimeoutCount atomic.Int32
	// activityCount counts the reads from the peer's streams. meter guards the other fields of getConnectInterval.
	activityCount          atomic.Uint64
	lastActivityCount      uint64
	lastAttemptAt, heardAt time.Time
}

func (t *Transport) getPeer(id ledger.NodeID) *peerState {
	return t.peers.Load().states[id]
}

// GetLinkEstimate describes the link to a peer.
func (t *Transport) GetLinkEstimate(id ledger.NodeID, now time.Time) linkmeter.Estimate {
	peer := t.getPeer(id)
	if peer == nil {
		return linkmeter.Estimate{}
	}
	peer.meter.Lock()
	defer peer.meter.Unlock()
	return peer.meter.GetEstimate(now)
}

func (t *Transport) isRetired(id ledger.NodeID) bool {
	isRetired := t.peers.Load().isRetired
	return isRetired != nil && isRetired(id)
}

// SetPeers connects to the new peers, and closes the connections of all other nodes. It does not block.
func (t *Transport) SetPeers(peers Peers) {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	previous := t.peers.Load().states
	next := &peerTable{states: map[ledger.NodeID]*peerState{}, isRetired: peers.IsRetired}
	var added []*peerState
	for id, address := range peers.Addresses {
		if peer := previous[id]; peer != nil && peer.address == address {
			next.states[id] = peer
		} else if id != t.options.NodeID && address != "" {
			next.states[id] = t.newPeer(id, address)
			added = append(added, next.states[id])
		}
	}
	t.peers.Store(next)
	for id, peer := range previous {
		if next.states[id] != peer {
			peer.stopPeer()
		}
	}
	for _, peer := range added {
		for _, link := range peer.links {
			t.goroutines.Go(link.maintainStream)
		}
	}
}

// admitPeer returns the state of an authenticated sender, or nil for a non-member beyond maxPeerStateCount.
func (t *Transport) admitPeer(id ledger.NodeID) *peerState {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	table := t.peers.Load()
	if peer := table.states[id]; peer != nil || len(table.states) >= maxPeerStateCount || t.isRetired(id) {
		return peer
	}
	states := maps.Clone(table.states)
	states[id] = t.newPeer(id, "")
	t.peers.Store(&peerTable{states: states, isRetired: table.isRetired})
	return states[id]
}

func (t *Transport) newPeer(id ledger.NodeID, address string) *peerState {
	peer := &peerState{id: id, address: address, refusalLog: rate.Sometimes{Interval: logInterval}}
	peer.ctx, peer.cancel = context.WithCancel(t.ctx)
	peer.client = t.newHTTPClient(peer)
	for channel := range linkmeter.ChannelCount {
		peer.links[channel] = newLink(t, peer, channel)
		peer.receivers[channel] = newReceiver(t, peer, channel)
	}
	return peer
}

func (p *peerState) stopPeer() {
	for _, link := range p.links {
		link.stopped.Store(true)
	}
	p.cancel()
	p.client.CloseIdleConnections()
}
