package sitenet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestLaterLinksOverrideSingleSettingsOfTheirPair(t *testing.T) {
	topology, err := ParseTopology("2+2+1", []string{"rtt=10ms,jitter=1ms,loss=0.5%,mbit=150", "c-a:rtt=40ms,queue=1s"})
	require.NoError(t, err)
	near := Conditions{RoundTrip: 10 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.005, Mbit: 150}
	far := near
	far.RoundTrip, far.Queue = 40*time.Millisecond, time.Second
	require.Equal(t, &Topology{NodeSites: []Site{0, 0, 1, 1, 2}, Links: [][]Conditions{{{}, near, far}, {near, {}, near}, {far, near, {}}}}, topology)
	require.Equal(t, []ledger.NodeID{3, 4}, topology.ListNodes(1))
}

func TestBadTopologyIsRefusedWithItsCause(t *testing.T) {
	for input, expected := range map[string]string{
		"5": "two or more sites", "2++1": "sites is", "2+0": "sites is", "8+8": "at most 15", "1+9223372036854775807": "at most 15",
		"2+1 ":            `setting is ""`,
		"2+1 delay=1ms":   `setting is "delay"`,
		"2+1 rtt=10":      `rtt is "10"`,
		"2+1 jitter=-1ms": `jitter is "-1ms"`,
		"2+1 queue=0s":    `queue is "0s"`,
		"2+1 loss=0.01":   `loss is "0.01"`,
		"2+1 loss=100%":   `loss is "100%"`,
		"2+1 mbit=NaN":    `mbit is "NaN"`,
		"2+1 a-c:rtt=1ms": `pair is "a-c"`,
		"2+1 a-a:rtt=1ms": `pair is "a-a"`,
	} {
		fields := strings.Split(input, " ")
		_, err := ParseTopology(fields[0], fields[1:])
		require.ErrorContains(t, err, expected, input)
	}
}

func TestBestSitesFollowTheTerminalsAndTheMajority(t *testing.T) {
	topology := NewTopology([]int{2, 2, 1}, Conditions{RoundTrip: 10 * time.Millisecond})
	require.Equal(t, 10*time.Millisecond, topology.GetWriteFloor(0, 0))
	require.Equal(t, 20*time.Millisecond, topology.GetWriteFloor(1, 0))
	require.Equal(t, []Site{0, 1}, topology.ListBestSites(topology.NodeSites))
	require.Equal(t, []Site{2}, topology.ListBestSites([]Site{2}))
	require.Equal(t, []Site{0}, NewTopology([]int{3, 2}, Conditions{RoundTrip: time.Millisecond}).ListBestSites([]Site{0, 1}))
}

func FuzzParseTopology(f *testing.F) {
	f.Add("2+2+1", "rtt=10ms,jitter=1ms,loss=0.1%,mbit=150,queue=20ms")
	f.Add("1+1", "b-a:mbit=0.001,loss=50%,rtt=1m")
	f.Fuzz(func(t *testing.T, sites, link string) {
		topology, err := ParseTopology(sites, []string{link})
		if err != nil {
			return
		}
		network := NewNetwork(topology, 1)
		network.ApplyConditions()
		for from, to := range topology.ListPaths() {
			conditions := topology.Links[from][to]
			require.Equal(t, conditions, topology.Links[to][from])
			_, err := ParseTopology(sites, []string{conditions.String()})
			require.NoError(t, err)
			route := network.GetRoute(from, to)
			arrivalAt, resumeAt := route.SendSegment(0, route.GetSegmentBytes())
			require.GreaterOrEqual(t, arrivalAt, max(resumeAt, conditions.RoundTrip/2))
		}
	})
}
