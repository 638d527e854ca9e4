package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

// reopenDelay follows a catch-up that found no source. The reopened replica
// votes and answers probes until it finds itself behind again.
const reopenDelay = 20 * time.Millisecond

var errPeerUnreachable = errors.New("peer is unreachable")

// startCatchUp runs catchup.Run as a coroutine that yields at every request to
// a peer and every read of a stream, so the cluster and its faults go on meanwhile.
func (p *process) startCatchUp(behind *consensus.BehindError) {
	c := p.cluster
	options := catchup.Options{Store: p.getStoreOptions(), NodeID: p.node.ID, RequiredIndex: behind.RequiredIndex}
	if known := p.node.knownMembership.Current; known == nil || known.IsVoter(p.node.ID) || p.node.staysIncomplete {
		options.MinChunkHolderCount = len(c.Nodes)/2 + 1
	}
	options.HoldLog = func(index cluster.LogIndex) bool {
		var peerIDs []ledger.NodeID
		for _, peer := range c.GetOtherNodes(p.node) {
			peerIDs = append(peerIDs, peer.ID)
		}
		return replica.SendLogHold(p, p.getPeerBuild, peerIDs, index)
	}
	var err error
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		options.Peers = p.listPeers(yield)
		if c.config.Sites != nil {
			options.SelectLedgerPeer = func(catchup.Peer) catchup.Peer { return options.Peers[len(options.Peers)-1] }
		}
		err = catchup.Run(context.Background(), options)
	})
	p.stopCatchUp = stop

	var advance func()
	advance = func() {
		var isSuspended bool
		switch {
		case !p.runInterruptibly(func() { _, isSuspended = resume() }):
		case isSuspended:
			p.rounds.addAction(c.drawLatency(2*c.config.NetworkLatency)+p.catchUpSiteDelay, advance)
		case err != nil && isMissingSource(repair.ClassifyFault(err, true)):
			c.recordEvent("catch-up without a source", fmt.Sprintf("%v: %v", p.node, err))
			p.rounds.addAction(reopenDelay, p.openReplica)
		case err != nil:
			p.node.check(fmt.Errorf("catch-up failed: %w", err))
		default:
			c.recordEvent("catch-up", p.node)
			p.openReplica()
		}
	}
	advance()
}

// listPeers returns the peers in random order. Each calls yield before a request or a read.
func (p *process) listPeers(yield func(struct{}) bool) (peers []catchup.Peer) {
	for _, peer := range p.cluster.GetOtherNodes(p.node) {
		if p.node.knowsAddress(peer.ID) && !peer.knownMembership.IsRetired(p.node.ID) {
			peers = append(peers, &peerConnection{receiver: p, peer: peer, yield: yield})
		}
	}
	shuffleElements(p.cluster.random, peers)
	return peers
}

// peerConnection implements catchup.Peer over the simulated network.
type peerConnection struct {
	receiver *process
	peer     *Node
	yield    func(struct{}) bool
	// readBytes is the size of the last read of a stream, which the next round trip pays for.
	readBytes int
}

// waitForPeer lets one round trip pass, and returns the process that answers.
func (c *peerConnection) waitForPeer() (*process, error) {
	network, receiver := &c.receiver.cluster.network, c.receiver.node
	c.receiver.catchUpSiteDelay, c.readBytes = network.exchangeBytes(receiver.ID, c.peer.ID, c.readBytes), 0
	if c.receiver.ended || !c.yield(struct{}{}) || c.peer.GetReplica() == nil || c.peer.process.paused ||
		!network.isReachable(receiver, c.peer) || !network.isReachable(c.peer, receiver) ||
		!c.receiver.negotiateVersion(c.peer, c.peer.process.GetMinClusterVersion()) {
		return nil, errPeerUnreachable
	}
	return c.peer.process, nil
}

func (c *peerConnection) GetInventory(ctx context.Context, receiverID ledger.NodeID) (catchup.Inventory, error) {
	sender, err := c.waitForPeer()
	if err != nil {
		return catchup.Inventory{}, err
	}
	inventory, err := sender.source.GetInventory(ctx, receiverID)
	c.peer.check(err)
	return inventory, err
}

func (c *peerConnection) ReleaseLease(ctx context.Context, receiverID ledger.NodeID) error {
	sender, err := c.waitForPeer()
	if err != nil {
		return err
	}
	return sender.source.ReleaseLease(ctx, receiverID)
}

func (c *peerConnection) OpenSnapshotFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) {
		return source.OpenSnapshotFile(ctx, receiverID, name, offset)
	})
}

func (c *peerConnection) OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) { return source.OpenFrames(ctx, first, last) })
}

func (c *peerConnection) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) { return source.OpenChunk(ctx, first) })
}

func (c *peerConnection) openStream(open func(*catchup.Source) (io.ReadCloser, error)) (io.ReadCloser, error) {
	sender, err := c.waitForPeer()
	if err != nil {
		return nil, err
	}
	stream, err := open(sender.source)
	if err != nil {
		return nil, err
	}
	return &peerStream{ReadCloser: stream, connection: c, sender: sender}, nil
}

// peerStream breaks when its link is cut or its sender ends.
type peerStream struct {
	io.ReadCloser
	connection *peerConnection
	sender     *process
}

func (s *peerStream) Read(buffer []byte) (int, error) {
	const windowBytes = 8 << 10
	if sender, _ := s.connection.waitForPeer(); sender != s.sender {
		return 0, errPeerUnreachable
	}
	byteCount, err := s.ReadCloser.Read(buffer[:min(len(buffer), windowBytes)])
	s.connection.readBytes = byteCount
	return byteCount, err
}

// isMissingSource is the only failure of a catch-up that the simulator expects, since it injects no damage into a store.
func isMissingSource(fault repair.Fault) bool {
	return repair.DecideAfterRepair(fault) == repair.ActionReopenWithoutRepair && fault.LacksSource
}
