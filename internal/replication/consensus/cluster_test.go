package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	tickInterval = 5 * time.Millisecond
	// simulatedTimeout covers several election rounds at the highest backoff.
	simulatedTimeout = 5 * time.Second
)

// testCluster runs Nodes on one goroutine, with a simulated clock, for scripted scenarios.
type testCluster struct {
	t         *testing.T
	now       time.Time
	random    *rand.Rand
	memberIDs []ledger.NodeID
	members   map[ledger.NodeID]*testMember
	messages  []testMessage
	// isDelivered decides each message; the others are lost.
	isDelivered func(testMessage) bool
	// linkEstimate describes every link. It delays no message.
	linkEstimate linkmeter.Estimate
}

type testMessage struct {
	senderID, recipientID ledger.NodeID
	payload               []byte
}

type testMember struct {
	cluster *testCluster
	id      ledger.NodeID
	// node is nil while the process is stopped.
	node        *Node
	disk, tmpfs *vfs.MemFS
	hasJoined   bool
	tasks       []stage.Task
	// Each call of Apply is confirmed after applyDelay, at its element of confirmTimes.
	applyDelay   time.Duration
	confirmTimes []time.Time
	// readIndexes holds the confirmed reads, by context.
	readIndexes map[string]cluster.LogIndex
}

func (m *testMember) Schedule(_ stage.Stage, task stage.Task) { m.tasks = append(m.tasks, task) }

func (m *testMember) GetLinkEstimate(ledger.NodeID, time.Time) linkmeter.Estimate {
	return m.cluster.linkEstimate
}

func (m *testMember) Send(peerID ledger.NodeID, _ cluster.StreamType, payload []byte) bool {
	m.cluster.messages = append(m.cluster.messages, testMessage{m.id, peerID, payload})
	return true
}

// startCluster returns a cluster that node 1 leads.
func startCluster(t *testing.T, memberCount int) *testCluster {
	return startClusterWithDisks(t, memberCount, vfs.NewCrashableMem)
}

// startLoadCluster is startCluster with disks that sync quickly and do not support copyDisk.
func startLoadCluster(t *testing.T, memberCount int) *testCluster {
	return startClusterWithDisks(t, memberCount, vfs.NewMem)
}

func startClusterWithDisks(t *testing.T, memberCount int, newDisk func() *vfs.MemFS) *testCluster {
	c := &testCluster{t: t, now: time.Unix(1000, 0), random: rand.New(rand.NewPCG(1, 1)), members: map[ledger.NodeID]*testMember{}}
	for index := range memberCount {
		id := ledger.NodeID(index + 1)
		c.memberIDs = append(c.memberIDs, id)
		c.members[id] = &testMember{cluster: c, id: id, disk: newDisk(), tmpfs: vfs.NewMem()}
	}
	c.connectOnly(c.memberIDs...)
	for _, id := range c.memberIDs {
		c.members[id].startProcess()
	}
	c.commitEntry(c.memberIDs...)
	require.Equal(t, cluster.RoleLeader, c.members[1].node.GetState().Role)
	return c
}

func (m *testMember) startProcess() {
	c := m.cluster
	log, recovery, err := wal.Open(wal.Options{FS: m.disk, Directory: "wal"})
	require.NoError(c.t, err)
	syncMarker, err := rejoin.OpenSyncMarker(m.tmpfs, "witness", "boot")
	require.NoError(c.t, err)
	var genesis ledger.Genesis
	for _, id := range c.memberIDs {
		genesis.Members = append(genesis.Members, ledger.Member{ID: id})
	}
	m.tasks, m.confirmTimes, m.readIndexes = nil, nil, map[string]cluster.LogIndex{}
	m.node, err = NewNode(Options{
		NodeID: m.id, Membership: genesis.GetMembership(), Log: log, Recovery: recovery, SyncMarker: syncMarker,
		HasJoined: m.hasJoined, OnJoined: func() error { m.hasJoined = true; return nil },
		Applied: cluster.GenesisPosition, Clock: ledgerclock.New(m.id, 0),
		Detector: detector.New(detector.Options{
			GetLinkEstimate: m.GetLinkEstimate,
			NodeID:          m.id, Send: m.Send, GetPeerBuild: func(ledger.NodeID) cluster.Build { return cluster.OwnBuild },
			GetCPUTime: func() time.Duration { return 0 },
		}, c.now),
		Apply: func([]*raftpb.Entry) {
			if m.applyDelay > 0 {
				m.confirmTimes = append(m.confirmTimes, c.now.Add(m.applyDelay))
				return
			}
			m.Schedule(stage.Apply, func() stage.Event { return stage.NewEvent(m.node.ConfirmApplied) })
		},
		GetPeerBuild: func(ledger.NodeID) cluster.Build { return cluster.OwnBuild },
		OnReadIndex:  func(context []byte, index cluster.LogIndex) { m.readIndexes[string(context)] = index },
		Network:      m, Scheduler: m, Random: c.random, Logger: slog.New(slog.DiscardHandler),
	}, c.now)
	require.NoError(c.t, err)
}

func (m *testMember) copyDisk() *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{})
}

func (m *testMember) restartWithDisk(disk *vfs.MemFS) {
	m.disk = disk
	m.startProcess()
}

func (m *testMember) rebootWithDisk(disk *vfs.MemFS) {
	m.tmpfs = vfs.NewMem()
	m.restartWithDisk(disk)
}

func (m *testMember) isRecovering() bool { return m.node.raft == nil }

func (m *testMember) runTasks() {
	for m.node.DrainReady(); len(m.tasks) > 0; m.node.DrainReady() {
		task := m.tasks[0]
		m.tasks = m.tasks[1:]
		require.NoError(m.cluster.t, task()())
	}
}

func (m *testMember) receiveMessage(message testMessage) {
	t, body := m.cluster.t, message.payload[1:]
	var handlerErr error
	switch cluster.MessageKind(message.payload[0]) {
	case cluster.ProbeMessage:
		probe, err := rejoin.DecodeProbe(body)
		require.NoError(t, err)
		handlerErr = m.node.rejoiner.HandleProbe(message.senderID, probe)
	case cluster.ReportMessage:
		report, err := rejoin.DecodeReport(body)
		require.NoError(t, err)
		m.node.rejoiner.HandleReport(message.senderID, report)
	case cluster.LogRequestMessage, cluster.LinkProbeMessage:
		// Package simulation tests the copy of a log, and the round trips.
	case cluster.DetectorMessage:
		decoded, err := detector.DecodeMessage(body)
		require.NoError(t, err)
		m.node.detector.HandleMessage(message.senderID, decoded)
	default:
		envelope, err := DecodeEnvelope(body)
		require.NoError(t, err)
		handlerErr = m.node.HandleEnvelope(message.senderID, envelope)
	}
	if errors.Is(handlerErr, ErrSuperseded) {
		m.rebootWithDisk(m.copyDisk())
		return
	}
	require.NoError(t, handlerErr)
	m.runTasks()
}

func (m testMessage) isBetween(ids ...ledger.NodeID) bool {
	return slices.Contains(ids, m.senderID) && slices.Contains(ids, m.recipientID)
}

func (c *testCluster) connectOnly(ids ...ledger.NodeID) {
	c.isDelivered = func(message testMessage) bool { return message.isBetween(ids...) }
}

func (c *testCluster) runTick() {
	c.now = c.now.Add(tickInterval)
	for _, id := range c.memberIDs {
		if member := c.members[id]; member.node != nil {
			member.node.SetTime(c.now, ledger.NewTimestamp(c.now), 0)
			for ; len(member.confirmTimes) > 0 && !c.now.Before(member.confirmTimes[0]); member.confirmTimes = member.confirmTimes[1:] {
				member.node.ConfirmApplied()
			}
			member.node.CheckTimers()
			member.runTasks()
		}
	}
	c.deliverMessages()
}

func (c *testCluster) deliverMessages() {
	for len(c.messages) > 0 {
		message := c.messages[0]
		c.messages = c.messages[1:]
		if recipient := c.members[message.recipientID]; recipient.node != nil && c.isDelivered(message) {
			recipient.receiveMessage(message)
		}
	}
}

// busyPayloadBytes per tick select detector.MinHeartbeatInterval.
const busyPayloadBytes = 4 << 10

// getLeaderID returns the leader with the highest term, or 0.
func (c *testCluster) getLeaderID() (leaderID ledger.NodeID) {
	var term ledger.Term
	for id, member := range c.members {
		if member.node != nil && member.node.state.Role == cluster.RoleLeader && member.node.state.Term > term {
			leaderID, term = id, member.node.state.Term
		}
	}
	return leaderID
}

// stopLeader ends node 1, closes its connections and returns its term.
func (c *testCluster) stopLeader() ledger.Term {
	term := c.members[1].node.GetState().Term
	c.members[1].node = nil
	for _, id := range c.memberIDs {
		if node := c.members[id].node; node != nil {
			node.HandleDisconnect(1)
		}
	}
	return term
}

// runLoad proposes payloadBytes at each tick of duration.
func (c *testCluster) runLoad(duration time.Duration, payloadBytes int) {
	payload := make([]byte, payloadBytes)
	for deadline := c.now.Add(duration); c.now.Before(deadline); c.runTick() {
		if leader := c.members[c.getLeaderID()]; leader != nil && !leader.node.state.Transferring {
			_, err := leader.node.Propose(leader.node.state.Term, payload)
			require.NoError(c.t, err)
		}
	}
}

// runUntil reports whether condition held within simulatedTimeout.
func (c *testCluster) runUntil(condition func() bool) bool {
	for deadline := c.now.Add(simulatedTimeout); !condition(); c.runTick() {
		if c.now.After(deadline) {
			return false
		}
	}
	return true
}

func (c *testCluster) waitUntilRejoined(id ledger.NodeID) {
	c.t.Helper()
	require.True(c.t, c.runUntil(func() bool { return !c.members[id].isRecovering() }), "node_id=%d is still recovering", id)
}

// waitForLeader returns a leader among ids, or nil.
func (c *testCluster) waitForLeader(ids ...ledger.NodeID) (leader *Node) {
	c.runUntil(func() bool {
		for _, id := range ids {
			if node := c.members[id].node; node.GetState().Role == cluster.RoleLeader {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

// commitEntry returns the position of a new entry that all of ids know as committed.
func (c *testCluster) commitEntry(ids ...ledger.NodeID) cluster.LogPosition {
	c.t.Helper()
	leader := c.waitForLeader(ids...)
	require.NotNil(c.t, leader, "no leader among nodes %v", ids)
	term := leader.GetState().Term
	index, err := leader.Propose(term, []byte("entry"))
	require.NoError(c.t, err)
	for _, id := range ids {
		require.True(c.t, c.runUntil(func() bool { return c.members[id].node.GetState().CommitIndex >= index }), "node_id=%d has not committed index=%d", id, index)
	}
	return cluster.LogPosition{Term: term, Index: index}
}

// requireEntrySurvives heals the network and expects the entry in every log.
func (c *testCluster) requireEntrySurvives(position cluster.LogPosition) {
	c.t.Helper()
	c.connectOnly(c.memberIDs...)
	deadline := c.now.Add(simulatedTimeout / 2)
	c.runUntil(func() bool { return c.now.After(deadline) })
	c.commitEntry(c.memberIDs...)
	for _, member := range c.members {
		term, err := member.node.options.Log.Term(uint64(position.Index))
		require.NoError(c.t, err)
		require.Equal(c.t, position.Term, ledger.Term(term))
	}
}
