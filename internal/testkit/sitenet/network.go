package sitenet

import "time"

// Network holds the paths between the sites of a Topology. It is safe for concurrent use.
type Network struct {
	// Topology must not change.
	Topology *Topology
	// paths is indexed by the source and then the destination. uplinks is indexed by the source.
	paths   [][]*Path
	uplinks []*Path
}

// NewNetwork returns a network that has no delay or limit until ApplyConditions.
func NewNetwork(topology *Topology, seed uint64) *Network {
	siteCount := topology.GetSiteCount()
	network := &Network{Topology: topology, paths: make([][]*Path, siteCount)}
	for from := range network.paths {
		network.uplinks = append(network.uplinks, NewPath(seed))
		for to := range siteCount {
			network.paths[from] = append(network.paths[from], NewPath(seed<<8+uint64(from*siteCount+to)))
		}
	}
	return network
}

// ApplyConditions gives each path the conditions of the Topology.
func (n *Network) ApplyConditions() {
	for from, to := range n.Topology.ListPaths() {
		n.paths[from][to].SetConditions(n.Topology.Links[from][to])
		n.uplinks[from].SetConditions(Conditions{Mbit: n.Topology.UplinkMbit})
	}
}

// ApplyRoundTrips gives each path only the round trip of the Topology.
func (n *Network) ApplyRoundTrips() {
	for from, to := range n.Topology.ListPaths() {
		n.paths[from][to].SetConditions(Conditions{RoundTrip: n.Topology.Links[from][to].RoundTrip})
	}
}

// RemoveConditions removes every delay and limit.
func (n *Network) RemoveConditions() {
	for from, to := range n.Topology.ListPaths() {
		n.paths[from][to].SetConditions(Conditions{})
		n.uplinks[from].SetConditions(Conditions{})
	}
}

// AddStall stalls every path between sites.
func (n *Network) AddStall(now, duration time.Duration) {
	for from, to := range n.Topology.ListPaths() {
		n.paths[from][to].AddStall(now, duration)
	}
}

// GetPath returns the path from one site to another.
func (n *Network) GetPath(from, to Site) *Path {
	return n.paths[from][to]
}

// GetRoute returns nil inside a site.
func (n *Network) GetRoute(from, to Site) Route {
	if from == to {
		return nil
	}
	return Route{n.uplinks[from], n.paths[from][to]}
}
