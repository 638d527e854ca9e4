package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

// routeFault affects the route through relay, and never the direct route to recipient.
type routeFault func(load *siteLoad, random *rand.Rand, relay, recipient *Node)

// delayMessages sends the selected messages on in order, after delay and at bytesPerSecond.
func delayMessages(c *Cluster, delay time.Duration, bytesPerSecond float64, filters ...Filter) {
	// A filter that no link as a whole matches keeps the transport's acknowledgements flowing.
	filters = append(filters, func(message *Message) bool { return message.Kind != 0 })
	var idleAt time.Duration
	c.WatchMessages(filters...).onMatch = func(message *Message) {
		idleAt = max(idleAt, c.timeline.now) + time.Duration(float64(len(message.payload))/bytesPerSecond*float64(time.Second))
		c.timeline.scheduleStep(idleAt+delay-c.timeline.now, func() { c.network.transmitMessage(message) })
	}
	c.HoldMessages(filters...)
}

// pauseRelays pauses whichever node relays, each time after there is one again.
func pauseRelays(load *siteLoad, random *rand.Rand, pauseCount int) {
	for range pauseCount {
		load.runLoadUntil(10*time.Second, func() bool {
			return slices.ContainsFunc(load.Nodes[0].GetStatus().Replication.Followers, func(follower cluster.FollowerStatus) bool { return follower.RelayID != 0 })
		})
		relay, _ := load.findRelay()
		relay.PauseProcess()
		load.runLoad(drawMultiple(random, time.Millisecond, 80, 100, 200))
		relay.ResumeProcess()
		load.runLoad(300 * time.Millisecond)
	}
}

const siteLogBytesPerSecond = siteLogMbit * 1e6 / 8

// Whatever impairs a route, commits continue, its follower becomes current, and its site again gets one copy of the log.
func TestRandomFaultsOfARoute(t *testing.T) {
	for name, injectFault := range map[string]routeFault{
		"pauses": func(load *siteLoad, random *rand.Rand, _, _ *Node) { pauseRelays(load, random, 4) },
		"cut to the leader": func(load *siteLoad, _ *rand.Rand, relay, _ *Node) {
			load.HoldMessages(From(relay), To(load.Nodes[0]))
		},
		"stalled data stream": func(load *siteLoad, _ *rand.Rand, relay, _ *Node) {
			load.HoldMessages(From(load.Nodes[0]), To(relay), func(message *Message) bool { return message.StreamType != cluster.ControlStream })
		},
		"delay from the leader": func(load *siteLoad, random *rand.Rand, relay, _ *Node) {
			delayMessages(load.Cluster, drawMultiple(random, time.Millisecond, 400, 700), 100*siteLogBytesPerSecond, From(load.Nodes[0]), To(relay))
		},
		"narrow link from the leader": func(load *siteLoad, random *rand.Rand, relay, _ *Node) {
			delayMessages(load.Cluster, 0, drawElement(random, 0.3, 0.6)*siteLogBytesPerSecond, From(load.Nodes[0]), To(relay))
		},
		"narrow link in the site": func(load *siteLoad, random *rand.Rand, relay, recipient *Node) {
			delayMessages(load.Cluster, 0, drawElement(random, 0.3, 0.6)*siteLogBytesPerSecond, From(relay), To(recipient))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range tier.Select[uint64](2, 4) {
				load := startSiteLoad(t, Config{Seed: seed, LabelsSites: true}, 3)
				leader, term := load.Nodes[0], load.Nodes[0].GetStatus().Term
				// With an odd seed, each commit needs a node of the second site.
				if seed%2 == 1 {
					load.Nodes[4].KillProcess()
				}
				relay, recipient := load.findRelay()
				injectFault(load, rand.New(rand.NewPCG(seed, 7)), relay, recipient)
				require.Less(t, load.runLoad(4*time.Second).longestGap, time.Second, "the longest time without a commit; seed=%d", seed)
				sentBytes := load.getSentBytes(leader, relay)
				load.runLoad(time.Second)
				require.Less(t, int(leader.GetStatus().Committed.Version)-int(recipient.GetStatus().Committed.Version), int(5*siteRoundTrip/siteWriteInterval), "the lag of the follower; seed=%d", seed)
				require.Less(t, (load.getSentBytes(leader, relay)-sentBytes)/siteLogBytesPerSecond, 1.3, "the copies of the log; seed=%d", seed)
				require.Equal(t, term, leader.GetStatus().Term, "the term; seed=%d", seed)
				load.CheckInvariants()
			}
		})
	}
}

func TestPausesOfARelayDoNotStopTheCatchUpOfItsSitePeer(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 1.4)
	relay, recipient := load.Nodes[2], load.Nodes[3]
	recipient.KillProcess()
	load.runLoad(time.Second)
	relay.KillProcess()
	load.runLoad(5 * time.Second)
	relay.StartProcess()
	load.runLoad(time.Second / 2)
	recipient.StartProcess()
	load.runLoad(time.Second / 2)
	pauseRelays(load, rand.New(rand.NewPCG(0, 7)), 5)
	getLag := func(node *Node) int {
		return int(load.Nodes[0].GetStatus().Committed.Version) - int(node.GetStatus().Committed.Version)
	}
	relayLag, recipientLag := getLag(relay), getLag(recipient)
	load.runLoad(time.Second)
	const minGainedCount = int(time.Second / siteWriteInterval / 5)
	require.Less(t, getLag(relay), relayLag-minGainedCount, "the lag of the relay")
	require.Less(t, getLag(recipient), recipientLag-minGainedCount, "the lag of its site peer")
	load.CheckInvariants()
}
