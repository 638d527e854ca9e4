package sitenet

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	maxNodeCount = 15
	maxDelay     = time.Minute
	maxLoss      = 0.5
	// MinMbit and MaxMbit bound a limited bandwidth.
	MinMbit, MaxMbit = 0.001, 1e6
)

// Site is the index of a site. Its name is a letter, from "a".
type Site int

func (s Site) String() string {
	return string(rune('a' + s))
}

// MarshalText returns the site's name.
func (s Site) MarshalText() ([]byte, error) {
	return []byte(s.String()), nil
}

// UnmarshalText accepts a site's name.
func (s *Site) UnmarshalText(text []byte) error {
	if len(text) != 1 || text[0] < 'a' || text[0] >= 'a'+maxNodeCount {
		return fmt.Errorf("site is %.16q, expected a letter from a to %s", text, Site(maxNodeCount-1))
	}
	*s = Site(text[0] - 'a')
	return nil
}

// Topology assigns nodes to sites, and describes the links between the sites.
type Topology struct {
	// NodeSites[i] is the site of node i+1. It starts at 0, ascends and skips no site.
	NodeSites []Site `json:"node_sites"`
	// Links is indexed by two sites, and is symmetric. A site has the zero Conditions to itself.
	Links [][]Conditions `json:"links"`
	// UplinkMbit, unless 0, limits what each site sends to all others together.
	UplinkMbit float64 `json:"uplink_mbit"`
}

// NewTopology gives consecutive node IDs to sites of nodeCounts nodes, and every link the same conditions.
func NewTopology(nodeCounts []int, conditions Conditions) *Topology {
	topology := &Topology{}
	for site, nodeCount := range nodeCounts {
		topology.NodeSites = append(topology.NodeSites, slices.Repeat([]Site{Site(site)}, nodeCount)...)
		topology.Links = append(topology.Links, slices.Repeat([]Conditions{conditions}, len(nodeCounts)))
		topology.Links[site][site] = Conditions{}
	}
	return topology
}

// ParseTopology takes the nodes per site, such as "2+2+1", and applies links in order. Each is a list such as
// "rtt=10ms,jitter=1ms,loss=0.1%,mbit=150,queue=20ms" for all pairs of sites, or for one pair after a prefix such as "a-c:".
func ParseTopology(sites string, links []string) (*Topology, error) {
	var nodeCounts []int
	totalCount := 0
	for text := range strings.SplitSeq(sites, "+") {
		nodeCount, err := strconv.Atoi(text)
		if err != nil || nodeCount < 1 || nodeCount > maxNodeCount-totalCount || text == sites {
			return nil, fmt.Errorf("sites is %.64q, expected the node counts of two or more sites, such as 2+2+1, with at most %d nodes in all", sites, maxNodeCount)
		}
		nodeCounts, totalCount = append(nodeCounts, nodeCount), totalCount+nodeCount
	}
	topology := NewTopology(nodeCounts, Conditions{})
	for _, link := range links {
		if err := topology.applyLink(link); err != nil {
			return nil, fmt.Errorf("link %.100q: %w", link, err)
		}
	}
	return topology, nil
}

func (t *Topology) applyLink(link string) error {
	pair, settings, hasPair := strings.Cut(link, ":")
	if !hasPair {
		settings = link
	}
	isMatched := false
	for from, to := range t.ListPaths() {
		if hasPair && pair != fmt.Sprint(from, "-", to) && pair != fmt.Sprint(to, "-", from) {
			continue
		}
		isMatched = true
		for setting := range strings.SplitSeq(settings, ",") {
			if err := t.Links[from][to].applySetting(setting); err != nil {
				return err
			}
		}
	}
	if !isMatched {
		return fmt.Errorf("pair is %.16q, expected two different sites from a to %s, such as a-b", pair, Site(t.GetSiteCount()-1))
	}
	return nil
}

func (c *Conditions) applySetting(setting string) (err error) {
	switch name, value, _ := strings.Cut(setting, "="); name {
	case "rtt", "jitter", "queue":
		duration, err := time.ParseDuration(value)
		if err != nil || duration < 0 || duration > maxDelay || duration == 0 && name == "queue" {
			return fmt.Errorf("%s is %.32q, expected a duration such as 10ms, up to %s", name, value, maxDelay)
		}
		*map[string]*time.Duration{"rtt": &c.RoundTrip, "jitter": &c.Jitter, "queue": &c.Queue}[name] = duration
	case "loss":
		number, isPercentage := strings.CutSuffix(value, "%")
		percentage, err := strconv.ParseFloat(number, 64)
		if c.Loss = percentage / 100; err != nil || !isPercentage || !isInRange(c.Loss, 0, maxLoss) {
			return fmt.Errorf("loss is %.32q, expected 0%% to %v%%", value, 100*maxLoss)
		}
	case "mbit":
		if c.Mbit, err = strconv.ParseFloat(value, 64); err != nil || c.Mbit != 0 && !isInRange(c.Mbit, MinMbit, MaxMbit) {
			return fmt.Errorf("mbit is %.32q, expected %v to %.0f, or 0 for no limit", value, MinMbit, MaxMbit)
		}
	default:
		return fmt.Errorf("setting is %.32q, expected rtt, jitter, loss, mbit or queue", name)
	}
	return nil
}

// isInRange is false for NaN.
func isInRange(value, minimum, maximum float64) bool {
	return value >= minimum && value <= maximum
}

// ParseSite returns the site of this topology that has the given name.
func (t *Topology) ParseSite(name string) (site Site, err error) {
	if site.UnmarshalText([]byte(name)) != nil || int(site) >= t.GetSiteCount() {
		return 0, fmt.Errorf("site is %.16q, expected a letter from a to %s", name, Site(t.GetSiteCount()-1))
	}
	return site, nil
}

// GetSiteCount returns the number of sites.
func (t *Topology) GetSiteCount() int {
	return len(t.Links)
}

// GetSite returns the site of a node. Nodes beyond NodeSites take its elements in turn.
func (t *Topology) GetSite(id ledger.NodeID) Site {
	return t.NodeSites[int(id-1)%len(t.NodeSites)]
}

// ListNodes returns the IDs of the nodes in site.
func (t *Topology) ListNodes(site Site) (ids []ledger.NodeID) {
	for index, nodeSite := range t.NodeSites {
		if nodeSite == site {
			ids = append(ids, ledger.NodeID(index+1))
		}
	}
	return ids
}

// ListPaths yields each ordered pair of different sites.
func (t *Topology) ListPaths() iter.Seq2[Site, Site] {
	return func(yield func(from, to Site) bool) {
		for from := range Site(t.GetSiteCount()) {
			for to := range Site(t.GetSiteCount()) {
				if from != to && !yield(from, to) {
					return
				}
			}
		}
	}
}

// GetWriteFloor returns the round trips of a write: from its terminal to the leader, and from there to the nearest majority. It ignores commit offers.
func (t *Topology) GetWriteFloor(terminalSite, leaderSite Site) time.Duration {
	var roundTrips []time.Duration
	for _, site := range t.NodeSites {
		roundTrips = append(roundTrips, t.Links[leaderSite][site].RoundTrip)
	}
	slices.Sort(roundTrips)
	return t.Links[terminalSite][leaderSite].RoundTrip + roundTrips[len(roundTrips)/2]
}

// ListBestSites returns the sites whose leadership gives the lowest mean floor to equal groups of terminals in terminalSites.
func (t *Topology) ListBestSites(terminalSites []Site) (bestSites []Site) {
	sums := make([]time.Duration, t.GetSiteCount())
	for leaderSite := range sums {
		for _, terminalSite := range terminalSites {
			sums[leaderSite] += t.GetWriteFloor(terminalSite, Site(leaderSite))
		}
	}
	for site, sum := range sums {
		if sum == slices.Min(sums) {
			bestSites = append(bestSites, Site(site))
		}
	}
	return bestSites
}
