package ledgerclock

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scheduleStep = 50 * time.Millisecond
	maxLinkDelay = 600 * time.Millisecond
	// errorSeparation is how long a corrected clock still counts among the wrong minority: its last reading
	// has the link's delay, can wait for Tolerance without a detectable discontinuity, and is then current.
	errorSeparation = maxLinkDelay + Tolerance + currentReadingLifetime
	// maxLag is how early a time may be although no link has a lasting delay.
	maxLag = Tolerance + 2*scheduleStep
)

// scheduleFaults selects the faults in addition to clocks that are ahead, crashes and elections.
type scheduleFaults struct {
	hasSlowClocks, hasRestarts, hasPauses, hasLinkDelays bool
	// pausesFirstWait pauses a leader, at most once in its term, while it waits for its first time.
	pausesFirstWait bool
	// checksLag is unset where the readings cannot determine the time: see the package's invariant.
	checksLag bool
}

type scheduledMessage struct {
	senderID    ledger.NodeID
	term        int
	isHeartbeat bool
	reading     ledger.Timestamp
	dueAt       time.Duration
}

type scheduledNode struct {
	*Clock
	term                                             int
	offset, linkDelay                                time.Duration
	wrongUntil, downUntil, pausedUntil, stalledUntil time.Duration
	inbox                                            []scheduledMessage
}

// schedule uses one Clock for each voter as the package consensus does. Its durations count from startTime, in true time.
type schedule struct {
	scheduleFaults
	random                     *rand.Rand
	nodes                      []*scheduledNode
	leader                     *scheduledNode
	term, pausedTerm           int
	elapsed, heartbeatInterval time.Duration
	recordTime                 ledger.Timestamp
}

func (s *schedule) getTrueTime() ledger.Timestamp {
	return ledger.NewTimestamp(startTime.Add(s.elapsed))
}

func (s *schedule) isRunning(node *scheduledNode) bool {
	return s.elapsed >= max(node.downUntil, node.pausedUntil)
}

func (s *schedule) injectFault() {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	until := s.elapsed + time.Duration(1+s.random.IntN(200))*scheduleStep
	switch kind := s.random.IntN(12); {
	case kind < 4:
		wrongCount := 0
		for _, other := range s.nodes {
			if other == node || s.elapsed < other.wrongUntil+errorSeparation {
				wrongCount++
			}
		}
		if len(s.nodes)-wrongCount >= cluster.GetMajority(len(s.nodes)) {
			node.offset, node.wrongUntil = []time.Duration{time.Minute, time.Hour, 45 * 24 * time.Hour}[s.random.IntN(3)], until
			if s.hasSlowClocks && s.random.IntN(2) == 0 {
				node.offset = -node.offset
			}
		}
	case kind == 4:
		node.downUntil = until
	case kind == 5:
		s.startElection(node)
	case kind == 6 && s.hasRestarts:
		for _, other := range s.nodes {
			if other == node || until%(2*scheduleStep) == 0 {
				other.Clock, other.inbox = New(other.nodeID), nil
				other.downUntil = s.elapsed + time.Duration(s.random.IntN(3))*(until-s.elapsed)
				if other == s.leader {
					s.leader = nil
				}
			}
		}
	case kind == 7 && s.hasPauses:
		node.pausedUntil = until
	case kind == 8 && s.hasPauses:
		node.stalledUntil = until
	case kind == 9 && s.hasLinkDelays:
		node.linkDelay = time.Duration(s.random.IntN(2)) * maxLinkDelay
	}
}

func (s *schedule) startElection(candidate *scheduledNode) {
	var voters []*scheduledNode
	for _, node := range s.nodes {
		if s.isRunning(node) {
			voters = append(voters, node)
		}
	}
	if !s.isRunning(candidate) || len(voters) < cluster.GetMajority(len(s.nodes)) {
		return
	}
	s.term, s.leader = s.term+1, candidate
	for _, voter := range voters {
		voter.term = s.term
		voter.DiscardReadings()
		if voter != candidate {
			s.sendMessage(voter, candidate, ledger.NewTimestamp(startTime.Add(s.elapsed+voter.offset)))
		}
	}
}

func (s *schedule) sendMessage(sender, receiver *scheduledNode, reading ledger.Timestamp) {
	dueAt := max(s.elapsed+sender.linkDelay, sender.stalledUntil)
	if s.elapsed >= receiver.downUntil {
		receiver.inbox = append(receiver.inbox, scheduledMessage{sender.nodeID, sender.term, sender == s.leader, reading, dueAt})
	}
}

// runRound calls afterMessage after each message, because the loop may end its round there.
func (s *schedule) runRound(node *scheduledNode, afterMessage func()) {
	node.SetLocalTime(startTime.Add(s.elapsed), ledger.NewTimestamp(startTime.Add(s.elapsed+node.offset)))
	node.SetRecordTime(s.recordTime)
	inbox := node.inbox
	node.inbox = nil
	for _, message := range inbox {
		switch {
		case message.dueAt > s.elapsed:
			node.inbox = append(node.inbox, message)
		case message.term != s.term:
		case message.isHeartbeat:
			if node.term != s.term {
				node.term = s.term
				node.DiscardReadings()
			}
			if message.reading != 0 {
				node.AddLeaderReading(message.senderID, message.reading)
			}
			s.sendMessage(node, s.nodes[message.senderID-1], node.GetLocalTime())
		default:
			node.AddReading(message.senderID, message.reading)
			afterMessage()
		}
	}
}

// runSchedule injects faults for two minutes, and then requires that the right time returns.
func runSchedule(seed uint64, faults scheduleFaults) (err error) {
	const faultsStart, faultsEnd, scheduleEnd = time.Second, 2 * time.Minute, 3 * time.Minute
	s := &schedule{scheduleFaults: faults, random: rand.New(rand.NewPCG(seed, 1))}
	s.heartbeatInterval = []time.Duration{scheduleStep, 500 * time.Millisecond}[s.random.IntN(2)]
	membership := newMembership(3 + s.random.IntN(3))
	for _, member := range membership.Nodes {
		s.nodes = append(s.nodes, &scheduledNode{Clock: New(member.ID), wrongUntil: -errorSeparation})
	}
	var leaderTime ledger.Timestamp
	checkLeaderTime := func() {
		var isKnown bool
		if s.leader == nil || !s.isRunning(s.leader) {
			return
		}
		if leaderTime, isKnown = s.leader.GetMajorityTime(membership); !isKnown {
			return
		}
		if deviation := leaderTime.Subtract(s.getTrueTime()); deviation > Tolerance || s.checksLag && deviation < -maxLag {
			err = fmt.Errorf("deviation=%s at elapsed=%s with voter_count=%d", deviation, s.elapsed, len(s.nodes))
		}
		s.recordTime = max(s.recordTime, leaderTime)
	}
	for ; s.elapsed < scheduleEnd && err == nil; s.elapsed += scheduleStep {
		for _, node := range s.nodes {
			if s.elapsed >= node.wrongUntil {
				node.offset = 0
			}
			if s.elapsed == faultsEnd {
				node.linkDelay = 0
			}
		}
		if s.elapsed >= faultsStart && s.elapsed < faultsEnd && s.random.IntN(10) == 0 {
			s.injectFault()
		}
		if s.leader == nil || s.elapsed < s.leader.downUntil {
			s.leader = nil
			s.startElection(s.nodes[s.random.IntN(len(s.nodes))])
		}
		for _, node := range s.nodes {
			if !s.isRunning(node) {
				continue
			}
			s.runRound(node, checkLeaderTime)
			if node != s.leader {
				continue
			}
			checkLeaderTime()
			for _, follower := range s.nodes {
				if follower != node && s.elapsed%s.heartbeatInterval == 0 {
					s.sendMessage(node, follower, leaderTime)
				}
			}
			if s.pausesFirstWait && node.agreed.receivedAt.IsZero() && s.pausedTerm != s.term && s.random.IntN(6) == 0 {
				s.pausedTerm, node.pausedUntil = s.term, s.elapsed+time.Duration(1+s.random.IntN(100))*scheduleStep
			}
		}
	}
	if err == nil && leaderTime.Subtract(s.getTrueTime()) != -scheduleStep {
		return fmt.Errorf("leader_time=%d is unknown or wrong after the faults have ended", leaderTime)
	}
	return err
}

func TestRandomSchedulesKeepTheTimeRight(t *testing.T) {
	for name, faults := range map[string]scheduleFaults{
		"all faults":          {hasSlowClocks: true, hasRestarts: true, hasPauses: true, hasLinkDelays: true},
		"restarts":            {hasRestarts: true, checksLag: true},
		"restarts and pauses": {hasRestarts: true, hasPauses: true},
		"pauses in the wait":  {hasRestarts: true, pausesFirstWait: true, checksLag: true},
		"pauses":              {hasPauses: true, checksLag: true},
		"slow clocks":         {hasSlowClocks: true, checksLag: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failures []string
			for seed := range uint64(150) {
				if err := runSchedule(seed, faults); err != nil {
					failures = append(failures, fmt.Sprintf("seed=%d: %v", seed, err))
				}
			}
			require.Zero(t, len(failures), "wrong time: %q", failures[:min(len(failures), 5)])
		})
	}
}
