package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// Network holds the Links of the directed pairs of nodes. Peer traffic is one-way: node A sends
// to node B on connections that A dials. Client traffic is proxied only through GetSiteEndpoints.
type Network struct {
	// Sites is nil without Options.Sites. Its conditions apply once the caller calls ApplyConditions.
	Sites *sitenet.Network

	links, terminalLinks Links
	// siteEndpoints is indexed by the terminals' site, and then parallel to the initial nodes.
	siteEndpoints [][]string
	shortage      atomic.Pointer[error]
	lagObserver   atomic.Pointer[func(time.Duration)]
}

// Links is a selection of links that change together.
type Links []*Link

// connectNodes proxies the links between sites, and with proxiesAllLinks also the others.
func (n *Network) connectNodes(nodes []*Node, ports *portAllocator, proxiesAllLinks bool) error {
	for _, source := range nodes {
		for _, target := range nodes {
			link := &Link{From: source.ID, To: target.ID, network: n, targetAddress: target.peerAddress}
			if n.Sites != nil {
				link.setSiteRoutes(n.Sites.Topology.GetSite(source.ID))
			}
			if source == target || link.outboundSiteRoute == nil && !proxiesAllLinks {
				continue
			}
			address, err := link.startAtFreeAddress(ports)
			if err != nil {
				return err
			}
			n.links = append(n.links, link)
			source.arguments = append(source.arguments, "--peer-route", fmt.Sprintf("%d=%s", target.ID, address))
		}
	}
	if n.Sites == nil {
		return nil
	}
	return n.connectTerminals(nodes, ports)
}

func (n *Network) connectTerminals(nodes []*Node, ports *portAllocator) error {
	n.siteEndpoints = make([][]string, n.Sites.Topology.GetSiteCount())
	for site := range n.siteEndpoints {
		for _, target := range nodes {
			link, endpoint := &Link{To: target.ID, network: n, targetAddress: target.clientAddress}, target.Endpoint
			if link.setSiteRoutes(sitenet.Site(site)); link.outboundSiteRoute != nil {
				address, err := link.startAtFreeAddress(ports)
				if err != nil {
					return err
				}
				n.terminalLinks, endpoint = append(n.terminalLinks, link), strings.TrimSuffix(endpoint, target.clientAddress)+address
			}
			n.siteEndpoints[site] = append(n.siteEndpoints[site], endpoint)
		}
	}
	return nil
}

func (l *Link) setSiteRoutes(sourceSite sitenet.Site) {
	sites := l.network.Sites
	targetSite := sites.Topology.GetSite(l.To)
	l.outboundSiteRoute, l.inboundSiteRoute = sites.GetRoute(sourceSite, targetSite), sites.GetRoute(targetSite, sourceSite)
}

func (l *Link) startAtFreeAddress(ports *portAllocator) (address string, err error) {
	if address, err = ports.reserveAddress(); err != nil {
		return "", err
	}
	return address, l.startProxy(address)
}

// StartProxy returns a new loopback address that leads to targetAddress as node from reaches node to. It needs Sites.
func (n *Network) StartProxy(from, to ledger.NodeID, targetAddress string) (address string, err error) {
	link := &Link{From: from, To: to, network: n, targetAddress: targetAddress}
	link.setSiteRoutes(n.Sites.Topology.GetSite(from))
	if err := link.startProxy("127.0.0.1:0"); err != nil {
		return "", err
	}
	n.links = append(n.links, link)
	return link.listener.Addr().String(), nil
}

// CloseLinks ends every proxy and its connections.
func (n *Network) CloseLinks() {
	for _, link := range slices.Concat(n.links, n.terminalLinks) {
		link.closeProxy()
	}
}

// GetSiteEndpoints returns the client URL of each initial node, in ID order, for a terminal in site.
// Those of other sites are proxies, whose traffic shares the paths of the peer traffic.
func (n *Network) GetSiteEndpoints(site sitenet.Site) []string {
	return slices.Clone(n.siteEndpoints[site])
}

// StallSites makes every path between sites send nothing for duration. No byte is lost.
func (n *Network) StallSites(duration time.Duration) {
	n.Sites.AddStall(getModelTime(), duration)
}

// SetLagObserver makes the proxies report how much later than the model they deliver each segment
// between sites. recordLag is called concurrently.
func (n *Network) SetLagObserver(recordLag func(time.Duration)) {
	n.lagObserver.Store(&recordLag)
}

// recordSocketError keeps the first error that is the proxies' own, and not a node's refusal or silence.
func (n *Network) recordSocketError(err error) {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		n.shortage.CompareAndSwap(nil, &err)
	}
}

// CheckResources reports whether a proxy has delayed or dropped a connection for lack of descriptors or ports.
func (n *Network) CheckResources() error {
	if err := n.shortage.Load(); err != nil {
		return fmt.Errorf("the proxies ran out of descriptors or ports: %w", *err)
	}
	return nil
}

// GetAllLinks returns every link between nodes.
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
