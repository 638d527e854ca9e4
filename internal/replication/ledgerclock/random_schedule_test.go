package ledgerclock

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

var seedCount = flag.Uint("seed-count", tier.Select[uint](20, 150), "number of random schedules for each set of faults")

const (
	scheduleStep = 20 * time.Millisecond
	// A message that has not been handled after maxMessageAge is lost, so a round lasts at most twice as long.
	maxMessageAge = 6 * time.Second
	// A corrected clock counts as wrong until each round that can have seen its error has ended.
	errorSeparation = 2 * maxMessageAge
	// maxLag is how early the time of a record may be with scheduleFaults.checksLag.
	maxLag = ledger.TimeTolerance + 100*time.Millisecond
)

// scheduleFaults selects the faults in addition to clocks that are ahead and elections.
type scheduleFaults struct {
	hasSlowClocks, hasRestarts, hasPauses, hasSuspensions, hasLinkDelays, hasMembershipChanges bool
	// checksLag is set where the answers determine the time, so that a wide bound does not excuse an early one.
	checksLag bool
}

type scheduledMessage struct {
	Message
	senderID      ledger.NodeID
	isHeartbeat   bool
	sentAt, dueAt time.Duration
}

type scheduledNode struct {
	*Clock
	offset, maxLinkDelay               time.Duration
	wrongUntil, downUntil, pausedUntil time.Duration
	// The monotonic clock gains drift per second of true time, and has missed suspension.
	drift      float64
	suspension time.Duration
	inbox      []scheduledMessage
	// Until outdatedUntil, the node knows only outdatedMembership.
	outdatedMembership *ledger.Membership
	outdatedUntil      time.Duration
}

// schedule uses one Clock for each node as a replica does. Its durations count from startTime, in true time.
type schedule struct {
	scheduleFaults
	random *rand.Rand
	// memberships ends with the present one.
	memberships []*ledger.Membership
	nodes       []*scheduledNode
	leader      *scheduledNode
	elapsed     time.Duration
	recordTime  ledger.Timestamp
}

func (s *schedule) drawDuration(choices ...time.Duration) time.Duration {
	return choices[s.random.IntN(len(choices))]
}

func (s *schedule) drawRightOffset() time.Duration {
	return s.drawDuration(0, 0, -99*time.Millisecond, 99*time.Millisecond)
}

func (s *schedule) getMembership() *ledger.Membership {
	return s.memberships[len(s.memberships)-1]
}

// drawMembership makes any subset of the nodes the voters, which covers additions, removals, replacements and skipped changes.
func (s *schedule) drawMembership() *ledger.Membership {
	membership := newMembership(len(s.nodes))
	membership.Version = ledger.Version(len(s.memberships))
	for _, index := range s.random.Perm(len(s.nodes))[:s.random.IntN(len(s.nodes))] {
		membership.Nodes[index].IsLearner = true
	}
	return membership
}

// hasRightMajority counts the clock of wrongNode, which may be nil, as wrong.
func (s *schedule) hasRightMajority(membership *ledger.Membership, wrongNode *scheduledNode) bool {
	voterIDs := membership.GetVoterIDs()
	rightIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id ledger.NodeID) bool {
		return s.nodes[id-1] == wrongNode || s.elapsed < s.nodes[id-1].wrongUntil+errorSeparation
	})
	return len(rightIDs) >= cluster.GetMajority(len(voterIDs))
}

func (s *schedule) injectFault() {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	duration := time.Duration(1+s.random.IntN(400)) * scheduleStep
	switch until, kind := s.elapsed+duration, s.random.IntN(9); {
	case s.hasMembershipChanges && s.random.IntN(30) == 0:
		if next := s.drawMembership(); s.hasRightMajority(next, nil) {
			s.memberships = append(s.memberships, next)
		}
	case kind < 3:
		// A jump back would hide a suspension.
		if s.hasRightMajority(s.getMembership(), node) && s.elapsed > node.pausedUntil {
			node.offset = s.drawDuration(200*time.Millisecond, 400*time.Millisecond, 1100*time.Millisecond, 5*time.Second, time.Hour, farAhead)
			if s.hasSlowClocks {
				node.offset = s.drawDuration(node.offset, -node.offset)
			}
			node.wrongUntil = until
		}
	case kind == 3:
		s.leader = node
		node.RequestRound()
	case kind == 4 && s.hasRestarts:
		for _, other := range s.nodes {
			if other == node || duration%(3*scheduleStep) == 0 {
				other.Clock, other.inbox = New(other.nodeID, RoundNumber(s.random.Uint32())), nil
				other.downUntil = s.elapsed + s.drawDuration(0, duration, 2*duration)
			}
			if other.now.IsZero() && s.hasMembershipChanges {
				// The disk of a restarted node may be empty or old.
				other.outdatedMembership = s.memberships[s.random.IntN(len(s.memberships))]
				other.outdatedUntil = other.downUntil + s.drawDuration(0, 0, duration)
			}
		}
	case kind == 5 && s.hasPauses:
		node.pausedUntil = max(node.pausedUntil, until)
	case kind == 6 && s.hasSuspensions:
		if s.elapsed > max(node.pausedUntil, node.wrongUntil) && duration > time.Second {
			node.pausedUntil, node.suspension = until, node.suspension+duration-scheduleStep
		}
	case kind > 6 && s.hasLinkDelays:
		node.maxLinkDelay = s.drawDuration(0, 0, 100*time.Millisecond, 800*time.Millisecond, 4*time.Second)
	}
}

func (s *schedule) sendMessage(sender, receiver *scheduledNode, message Message, isHeartbeat bool) {
	if sender != receiver && s.elapsed >= receiver.downUntil {
		delay := s.drawDuration(sender.maxLinkDelay, time.Duration(s.random.Int64N(int64(sender.maxLinkDelay)+1)))
		receiver.inbox = append(receiver.inbox, scheduledMessage{message, sender.nodeID, isHeartbeat, s.elapsed, s.elapsed + delay})
	}
}

// runRound checks the node after each message, because the loop may end its round there.
func (s *schedule) runRound(node *scheduledNode) error {
	trueTime := startTime.Add(s.elapsed)
	node.SetLocalTime(trueTime.Add(time.Duration(float64(s.elapsed)*node.drift)-node.suspension), ledger.NewTimestamp(trueTime.Add(node.offset)))
	if s.elapsed < node.outdatedUntil {
		node.SetMembership(node.outdatedMembership)
	} else {
		node.SetMembership(s.getMembership())
	}
	inbox := node.inbox
	node.inbox = nil
	for _, message := range inbox {
		switch {
		case s.elapsed-message.sentAt > maxMessageAge:
		case message.dueAt > s.elapsed:
			node.inbox = append(node.inbox, message)
			continue
		case message.isHeartbeat:
			node.AddLeaderTime(message.WallTime)
		case message.IsAnswer:
			node.AddAnswer(message.senderID, message.Round, message.WallTime)
		default:
			s.sendMessage(node, s.nodes[message.senderID-1], Message{message.Round, true, node.GetLocalTime()}, false)
		}
		if err := s.checkNode(node); err != nil {
			return err
		}
	}
	number, isStarted := node.StartDueRound(s.recordTime)
	recordTime, _, isReady := node.GetRecordTime()
	for _, peer := range s.nodes {
		if isStarted {
			s.sendMessage(node, peer, Message{Round: number}, false)
		}
		if node == s.leader && isReady && node.membership == s.getMembership() && s.elapsed%(10*scheduleStep) == 0 {
			s.recordTime = max(s.recordTime, recordTime)
			s.sendMessage(node, peer, Message{WallTime: recordTime}, true)
		}
	}
	return s.checkNode(node)
}

func (s *schedule) checkNode(node *scheduledNode) error {
	// The schedule's arithmetic and the Clock's both round to microseconds.
	const roundingError = time.Millisecond
	if node.membership != s.getMembership() {
		// Former voters may have a majority of wrong clocks. Such a node writes no record.
		return nil
	}
	trueTime := ledger.NewTimestamp(startTime.Add(s.elapsed))
	recordTime, latest, isReady := node.GetRecordTime()
	offset := node.GetStatus(0).ClockOffset
	switch lead, lag := recordTime.Subtract(trueTime), trueTime.Subtract(latest); {
	case node.getInterval().earliest.Subtract(trueTime) > roundingError, lead > ledger.TimeTolerance+roundingError, lag > roundingError:
		return fmt.Errorf("node=%d has lead=%v, and its interval ends %v before the true time, at elapsed=%v", node.nodeID, lead, lag, s.elapsed)
	case s.checksLag && node == s.leader && isReady && lead < -maxLag:
		return fmt.Errorf("leader=%d backdates a record by %v at elapsed=%v", node.nodeID, -lead, s.elapsed)
	case offset.Abs() > node.offset.Abs()+ledger.TimeTolerance:
		return fmt.Errorf("node=%d reports clock_offset=%v for an error of %v at elapsed=%v", node.nodeID, offset, node.offset, s.elapsed)
	}
	return nil
}

// runSchedule injects faults for two minutes, and then requires that every node gets the usual bound again.
func runSchedule(seed uint64, faults scheduleFaults) error {
	const faultsEnd, scheduleEnd = 2 * time.Minute, 160 * time.Second
	s := &schedule{scheduleFaults: faults, random: rand.New(rand.NewPCG(seed, 1))}
	s.memberships = append(s.memberships, newMembership(1+s.random.IntN(7)))
	for _, member := range s.getMembership().Nodes {
		s.nodes = append(s.nodes, &scheduledNode{Clock: New(member.ID, 0), offset: s.drawRightOffset(), wrongUntil: -errorSeparation, drift: float64(s.random.IntN(3)-1) * 490e-6})
	}
	for s.leader = s.nodes[0]; s.elapsed < scheduleEnd; s.elapsed += scheduleStep {
		if s.elapsed < faultsEnd && s.random.IntN(25) == 0 {
			s.injectFault()
		}
		for _, node := range s.nodes {
			if s.elapsed == node.wrongUntil {
				node.offset = s.drawRightOffset()
			}
			if s.elapsed == faultsEnd {
				node.maxLinkDelay = 0
			}
			// Two right clocks can be so far apart that the bound exceeds the usual one.
			if s.elapsed >= max(faultsEnd, node.wrongUntil, node.pausedUntil+scheduleStep) {
				node.offset = 0
			}
			if s.elapsed < max(node.downUntil, node.pausedUntil) {
				continue
			}
			if err := s.runRound(node); err != nil {
				return err
			}
		}
	}
	for _, node := range s.nodes {
		if _, _, isReady := node.GetRecordTime(); !isReady || node.isWide() {
			return fmt.Errorf("node=%d has is_ready=%t and time_bound=%v after the faults have ended", node.nodeID, isReady, node.GetStatus(0).TimeBound)
		}
	}
	return nil
}

func TestIntervalHoldsTheTrueTimeInRandomSchedules(t *testing.T) {
	for name, faults := range map[string]scheduleFaults{
		"all node faults":     {hasSlowClocks: true, hasRestarts: true, hasPauses: true, hasSuspensions: true, hasLinkDelays: true},
		"membership changes":  {hasSlowClocks: true, hasRestarts: true, hasPauses: true, hasSuspensions: true, hasLinkDelays: true, hasMembershipChanges: true},
		"restarts":            {hasRestarts: true, checksLag: true},
		"restarts and pauses": {hasRestarts: true, hasPauses: true},
		"pauses":              {hasPauses: true, checksLag: true},
		"slow clocks":         {hasSlowClocks: true, checksLag: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seedCount) {
				assert.NoError(t, runSchedule(seed, faults), "wrong time with seed=%d", seed)
			}
		})
	}
}
