package localcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// Network holds one Link per directed pair of nodes. Peer traffic is one-way:
// node A sends to node B on connections that A dials. Client traffic is not proxied.
type Network struct {
	links Links
}

// Links is a selection of links that change together.
type Links []*Link

func (n *Network) connectNodes(nodes []*Node, ports *portAllocator) error {
	for _, source := range nodes {
		for _, target := range nodes {
			if source == target {
				continue
			}
			address, err := ports.reserveAddress()
			if err != nil {
				return err
			}
			link, err := startLink(address, target.peerAddress)
			if err != nil {
				return err
			}
			link.From, link.To = source.ID, target.ID
			n.links = append(n.links, link)
			source.arguments = append(source.arguments, "--peer-route", fmt.Sprintf("%d=%s", target.ID, address))
		}
	}
	return nil
}

func (n *Network) closeLinks() {
	for _, link := range n.links {
		link.closeProxy()
	}
}

// GetAllLinks returns every link.
func (n *Network) GetAllLinks() Links {
	return slices.Clone(n.links)
}

// SelectLinks returns the links for which isSelected returns true.
func (n *Network) SelectLinks(isSelected func(from, to ledger.NodeID) bool) Links {
	return slices.DeleteFunc(n.GetAllLinks(), func(link *Link) bool { return !isSelected(link.From, link.To) })
}

// GetBoundaryLinks returns the links, in both directions, between the nodes in
// ids and all others. Cutting them partitions the cluster.
func (n *Network) GetBoundaryLinks(ids ...ledger.NodeID) Links {
	return n.SelectLinks(func(from, to ledger.NodeID) bool { return slices.Contains(ids, from) != slices.Contains(ids, to) })
}

// Cut stalls the links silently, as a partition does: no byte and no close
// crosses them, and no connection fails. New connections stall too.
func (links Links) Cut() {
	for _, link := range links {
		link.setCut(true)
	}
}

// Heal ends a cut. The stalled bytes are then delivered, as after TCP retransmission.
func (links Links) Heal() {
	for _, link := range links {
		link.setCut(false)
	}
}

// Reset aborts the current connections and discards their undelivered bytes.
func (links Links) Reset() {
	for _, link := range links {
		link.resetConnections()
	}
}

// SetDelay delays each direction by delay plus a uniform random duration below
// jitter, without reordering bytes. Zero for both removes the delay.
func (links Links) SetDelay(delay, jitter time.Duration) {
	for _, link := range links {
		link.setDelay(delay, jitter)
	}
}

func (links Links) addDelay(delay, jitter time.Duration) {
	for _, link := range links {
		link.addDelay(delay, jitter)
	}
}

// setPacketLoss drops a share of the packets that the nodes send on the links, in both directions.
func (links Links) setPacketLoss(share float64) (err error) {
	for _, link := range links {
		err = cmp.Or(err, link.setPacketLoss(share))
	}
	return err
}
