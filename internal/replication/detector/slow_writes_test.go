package detector

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

const writeModelStep = 100 * time.Millisecond

// writeModel connects detectors whose samples end at different times. Node 1 leads.
type writeModel struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	nodes  []*writeModelNode
	// deliveries holds the messages of the last step.
	deliveries   []func()
	messageCount int
}

type writeModelNode struct {
	*Detector
	// The node answers writeCount writes in each step, after latency plus distance.
	writeCount        int
	latency, distance time.Duration
	// readDuration, unless 0, is the part of latency that the node's store takes.
	readDuration time.Duration
	// Each round is late by roundDelay, and the process uses that many cores.
	roundDelay, cpuTime time.Duration
	cores               float64
	// ignoresMessages stands for an earlier release.
	ignoresMessages bool
	hasBeenSlow     bool
}

func newWriteModel(t *testing.T, nodeCount int, seed uint64) *writeModel {
	m := &writeModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: startTime}
	var genesis ledger.Genesis
	for index := range nodeCount {
		genesis.Members = append(genesis.Members, ledger.Member{ID: ledger.NodeID(index + 1)})
	}
	for _, member := range genesis.Members {
		node := &writeModelNode{writeCount: 600, latency: 3 * time.Millisecond, cores: 3}
		node.Detector = New(Options{
			NodeID: member.ID, GetCPUTime: func() time.Duration { return node.cpuTime }, ProcessorCount: 8, MaxContactInterval: minInterval,
			GetPeerBuild: func(ledger.NodeID) cluster.Build { return cluster.OwnBuild },
			GetLinkEstimate: func(ledger.NodeID, time.Time) linkmeter.Estimate {
				return linkmeter.Estimate{MinRoundTrip: node.distance}
			},
			Send: func(peerID ledger.NodeID, _ cluster.StreamType, encoding []byte) bool {
				message, err := DecodeMessage(encoding[1:])
				require.NoError(t, err)
				if m.messageCount++; !m.nodes[peerID-1].ignoresMessages {
					m.deliveries = append(m.deliveries, func() { m.nodes[peerID-1].HandleMessage(member.ID, message) })
				}
				return true
			},
		}, startTime)
		node.SetMembership(genesis.GetMembership())
		node.SetLeader(1, 1)
		node.writes.sampleStartAt = startTime.Add(-time.Duration(m.random.Int64N(int64(writeSampleDuration))))
		m.nodes = append(m.nodes, node)
	}
	return m
}

func (m *writeModel) runFor(duration time.Duration) {
	for range duration / writeModelStep {
		m.now = m.now.Add(writeModelStep)
		for _, node := range m.nodes {
			node.cpuTime += time.Duration(node.cores * float64(writeModelStep))
			node.StartRound(m.now, node.roundDelay)
		}
		deliveries := m.deliveries
		m.deliveries = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, node := range m.nodes {
			if !node.ignoresMessages {
				node.RecordWrites(WriteSample{node.writeCount, time.Duration(node.writeCount) * (node.latency + node.distance)})
				if node.readDuration > 0 {
					node.RecordRead(node.readDuration)
				}
				node.AdvanceWriteSamples()
			}
			node.hasBeenSlow = node.hasBeenSlow || node.HasSlowWrites()
		}
	}
}

// measureTimeUntil returns the time after which condition holds, which must be within an hour.
func (m *writeModel) measureTimeUntil(condition func() bool) time.Duration {
	startAt := m.now
	for !condition() {
		m.runFor(writeModelStep)
		require.Less(m.t, m.now.Sub(startAt), time.Hour, "the time until the condition holds")
	}
	return m.now.Sub(startAt)
}

func (m *writeModel) countSlowNodes() (slowCount int) {
	for _, node := range m.nodes {
		if node.HasSlowWrites() {
			slowCount++
		}
	}
	return slowCount
}

func (m *writeModel) requireNoNodeWasSlow(seed uint64) {
	for index, node := range m.nodes {
		require.False(m.t, node.hasBeenSlow, "seed=%d: healthy node %d counts as slow", seed, index+1)
	}
}

func TestSlowNodeShedsItsWritersAndRecovers(t *testing.T) {
	m := newWriteModel(t, 5, 1)
	m.runFor(10 * time.Second)
	require.Zero(t, m.messageCount, "the messages of a calm cluster")
	slow := m.nodes[2]
	m.nodes[3].ignoresMessages = true
	for _, expectedHold := range []time.Duration{10 * time.Second, 40 * time.Second, 160 * time.Second, maxSlowHold, maxSlowHold} {
		slow.roundDelay, slow.writeCount = writeModelStep/2, 600
		require.InDelta(t, 6*time.Second, m.measureTimeUntil(slow.IsSheddingWriters), float64(time.Second), "the time until the verdict")
		m.runFor(writeModelStep)
		require.NotZero(t, slow.GetReport().Flags&FlagDelayed, "the flag that bars a successor")
		require.Equal(t, []ledger.NodeID{3}, m.nodes[0].GetSlowPeerIDs())
		slow.roundDelay, slow.writeCount = 0, 0
		hold := m.measureTimeUntil(func() bool { return !slow.HasShedWriters() })
		require.InDelta(t, expectedHold+time.Second, hold, float64(2*time.Second), "the hold time")
		m.runFor(latencyAnswerLifetime + writeSampleDuration)
		require.False(t, slow.IsSheddingWriters())
		require.Zero(t, slow.GetReport().Flags&FlagDelayed)
		require.Empty(t, m.nodes[0].GetSlowPeerIDs())
	}
}

func TestSheddingEndsWithItsReason(t *testing.T) {
	for name, endReason := range map[string]func(*writeModel){
		"the remaining writers are served well": func(m *writeModel) { m.nodes[2].roundDelay = 0 },
		"no peer serves writes":                 func(m *writeModel) { m.nodes[0].writeCount, m.nodes[1].writeCount = 0, 0 },
		"no peer answers":                       func(m *writeModel) { m.nodes[0].ignoresMessages, m.nodes[1].ignoresMessages = true, true },
	} {
		m := newWriteModel(t, 3, 1)
		m.nodes[2].roundDelay = writeModelStep
		m.runFor(time.Minute)
		require.True(t, m.nodes[2].IsSheddingWriters(), name)
		endReason(m)
		require.LessOrEqual(t, m.measureTimeUntil(func() bool { return !m.nodes[2].IsSheddingWriters() }), 5*time.Second, name)
	}
}

func TestSlowLeaderTransfersUnlessItWasSlowFromItsStart(t *testing.T) {
	for fastDuration, expectedTime := range map[time.Duration]time.Duration{10 * time.Second: 16 * time.Second, 0: slowLeaderRetryInterval} {
		m := newWriteModel(t, 3, 1)
		leader := m.nodes[0]
		monitor := leader.NewSlownessMonitor()
		m.runFor(fastDuration)
		leader.latency, leader.readDuration = 400*time.Millisecond, 400*time.Millisecond
		m.measureTimeUntil(func() bool { return monitor.CheckProgress(Progress{}) == SlowWrites })
		require.InDelta(t, expectedTime, m.now.Sub(startTime), float64(time.Second), "the time of the transfer")
		require.NotZero(t, leader.GetReport().Flags&FlagDelayed, "the flag that bars a successor")
		require.False(t, leader.HasShedWriters(), "whether slow reads make the leader shed")
	}
}

// Each seed has distant nodes, an overload of all that rises and falls steeply, and stalls of single nodes that are 6 s apart.
func TestOverloadDistanceAndBriefStallsMakeNoNodeSlow(t *testing.T) {
	for seed := range uint64(100) {
		m := newWriteModel(t, 3+2*int(seed%2), seed)
		for _, node := range m.nodes[1:] {
			node.distance = time.Duration(m.random.IntN(2)*m.random.IntN(200)) * time.Millisecond
			node.writeCount = []int{0, 1, 600}[m.random.IntN(3)]
		}
		commonLatency := 3 * time.Millisecond
		for step := range 600 {
			if m.random.IntN(5) == 0 {
				commonLatency = min(max(time.Duration(float64(commonLatency)*[]float64{0.2, 5}[m.random.IntN(2)]), time.Millisecond), 3*time.Second)
			}
			for index, node := range m.nodes {
				node.latency = time.Duration(float64(commonLatency) * (1 + m.random.Float64()))
				if node.roundDelay = 0; step/60%len(m.nodes) == index && step%60 < 9 {
					node.roundDelay = time.Second
				}
			}
			m.runFor(writeModelStep)
		}
		m.requireNoNodeWasSlow(seed)
	}
}

// Each seed gives some nodes lasting latencies that would follow their writers to any node, or stalls that all nodes share.
func TestOnlyItsOwnDelayMakesANodeSlow(t *testing.T) {
	for name, addCause := range map[string]func(m *writeModel, node *writeModelNode){
		"costly requests, a longer route or a saturated link": func(m *writeModel, node *writeModelNode) {
			node.latency = time.Duration(m.random.Int64N(int64(3 * time.Second)))
		},
		"stalls from its share of the load": func(_ *writeModel, node *writeModelNode) {
			node.latency, node.roundDelay, node.cores = time.Second, writeModelStep, 7
		},
		"slow reads for the writes of other nodes": func(_ *writeModel, node *writeModelNode) { node.readDuration = time.Second },
		"costly requests and rare stalls": func(_ *writeModel, node *writeModelNode) {
			node.latency, node.roundDelay = time.Second, writeModelStep/4
		},
		"stalls that its distance exceeds": func(m *writeModel, node *writeModelNode) {
			if !node.isLeading() {
				node.distance = 100 * time.Millisecond
				m.runFor(2 * writeSampleDuration)
				node.roundDelay = writeModelStep / 2
			}
		},
		"stalls that the commit latency exceeds": func(_ *writeModel, node *writeModelNode) {
			node.roundDelay, node.commitLatency = writeModelStep/2, 80*time.Millisecond
		},
		"contention on all nodes": func(m *writeModel, node *writeModelNode) {
			for _, other := range m.nodes {
				other.roundDelay = writeModelStep/2 + time.Duration(m.random.Int64N(int64(writeModelStep/3)))
			}
			node.latency = time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				m := newWriteModel(t, 3+2*int(seed%2), seed)
				for _, index := range m.random.Perm(len(m.nodes))[:len(m.nodes)/2] {
					addCause(m, m.nodes[index])
				}
				m.runFor(30 * time.Second)
				m.requireNoNodeWasSlow(seed)
			}
		})
	}
}

func TestOnlyANodeWithLongWritesProbesItsStalls(t *testing.T) {
	m := newWriteModel(t, 3, 1)
	m.nodes[2].latency = time.Second
	m.runFor(3 * writeSampleDuration)
	require.Zero(t, m.nodes[1].GetStallProbeTime())
	require.Equal(t, m.now.Add(stallProbeInterval), m.nodes[2].GetStallProbeTime())
}

// Each node is four times as slow as the one before it, and a slow node loses its writers.
func TestAtMostAMinorityStaysSlow(t *testing.T) {
	for seed := range uint64(50) {
		m := newWriteModel(t, 3+2*int(seed%2), seed)
		latency := 4 * time.Millisecond
		for _, index := range m.random.Perm(len(m.nodes)) {
			node := m.nodes[index]
			node.latency, node.readDuration, latency = latency, latency, 4*latency
		}
		peakSlowCount := 0
		for range 600 {
			m.runFor(writeModelStep)
			for _, node := range m.nodes {
				if node.writeCount = 600; node.HasSlowWrites() {
					node.writeCount = 0
				}
			}
			peakSlowCount = max(peakSlowCount, m.countSlowNodes())
		}
		require.Equal(t, len(m.nodes)/2, peakSlowCount, "seed=%d: the highest number of slow nodes", seed)
	}
}

// The node's own timers miss the wait of the requests that arrive while it does not run.
func TestStallsOfAFollowerCountTowardsItsWrites(t *testing.T) {
	m := newWriteModel(t, 5, 1)
	stalled := m.nodes[2]
	stalled.roundDelay = writeModelStep / 2
	m.runFor(writeSampleDuration)
	// The stalls also raise the node's estimate of its round trips, which its writes do not show.
	stalled.distance, stalled.latency = time.Second, stalled.latency-time.Second
	m.runFor(7 * time.Second)
	require.True(t, stalled.IsSheddingWriters(), "whether the stalled follower sheds")

	stalled.writeCount = 0
	stalled.RecordMessage(1, 1, Report{Interval: minInterval, Flags: FlagHealthyMajority})
	m.runFor(time.Minute)
	require.True(t, stalled.HasShedWriters(), "its writers stay away while the stalls last")
	stalled.roundDelay = 0
	m.runFor(minSlowHold)
	require.False(t, stalled.HasSlowWrites())
}

// The followers' delays are below the commit latency, so they do not report FlagDelayed.
func TestLeaderOnABusyHostIsNotSlow(t *testing.T) {
	for seed := range uint64(20) {
		m := newWriteModel(t, 5, seed)
		m.runFor(10 * time.Second)
		for _, node := range m.nodes {
			node.latency, node.roundDelay = 30*time.Millisecond, writeModelStep/5
		}
		m.nodes[0].roundDelay = writeModelStep / 2
		m.runFor(30 * time.Second)
		m.requireNoNodeWasSlow(seed)
	}
}

// A leader's stalls delay the writes of all nodes alike.
func TestStalledLeaderIsComparedWithItsEarlierSamples(t *testing.T) {
	for _, test := range []struct {
		name         string
		calmDuration time.Duration
		cores        float64
		peerFlags    Flags
		expectsSlow  bool
	}{
		{"steal time", 10 * time.Second, 2.5, 0, true},
		{"overload", 10 * time.Second, 4, 0, false},
		{"stalls on all nodes", 10 * time.Second, 2.5, FlagDelayed, false},
		{"stalls since the election", 0, 2.5, 0, false},
	} {
		m := newWriteModel(t, 5, 1)
		m.runFor(test.calmDuration)
		leader := m.nodes[0]
		leader.roundDelay, leader.cores = writeModelStep/2, test.cores
		for _, node := range m.nodes {
			node.latency = 30 * time.Millisecond
			leader.RecordMessage(node.options.NodeID, 1, Report{Interval: minInterval, Flags: test.peerFlags})
		}
		m.runFor(12 * time.Second)
		require.Equal(t, test.expectsSlow, leader.hasBeenSlow, "%s: whether the leader counts as slow", test.name)
		require.False(t, leader.HasShedWriters(), "%s: whether the leader sheds writers that no peer would serve sooner", test.name)
	}
}

func TestStalledLeaderShedsOnlyAfterItCouldTransfer(t *testing.T) {
	m := newWriteModel(t, 5, 1)
	m.runFor(10 * time.Second)
	leader := m.nodes[0]
	leader.roundDelay = writeModelStep / 2
	m.measureTimeUntil(leader.HasSlowWrites)
	require.InDelta(t, leaderSheddingDelay, m.measureTimeUntil(leader.IsSheddingWriters), float64(writeSampleDuration), "the time from the verdict to the shedding")
}
