package fanout

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// stream holds the entries that Raft has addressed to one follower, until they are acknowledged.
// Raft's in-flight limit bounds them.
type stream struct {
	id       ledger.NodeID
	isRemote bool
	// sitePeers are the other followers behind the same link.
	sitePeers []*stream

	// lastAppend is Raft's last message, or nil. needsAppend is set until an append has followed it.
	lastAppend  *raftpb.Message
	needsAppend bool
	// entries follow start. The first sentCount are in flight, as parts.
	start     cluster.LogPosition
	entries   []*raftpb.Entry
	sentCount int
	parts     []part
	sentAt    time.Time

	// isRestarted is set from restartAt until the next acknowledgement. Raft sends again what follows the first append of a probe.
	isRestarted bool

	// matchIndex is durable on the follower, and receivedIndex may not be.
	matchIndex, receivedIndex cluster.LogIndex
	contactAt                 time.Time

	// creditBytes is negative after an entry that exceeded it.
	creditBytes int
	// isCollecting is set while old entries wait for the backlogInterval, and creditBytes accumulates.
	isCollecting bool
	// The window follows the round trips of heartbeats, if isTimed. Those of appends would include their own
	// transmission and the follower's sync.
	window  pacing.DelayWindow
	isTimed bool
	// isPaced is set while entries wait for the window.
	isPaced bool
	// windowBytes is the sum of that field of parts.
	windowBytes int

	// relay is nil if the last entries went directly.
	relay *stream
	// relayedIndex is the last entry in flight that went through any relay, or 0.
	relayedIndex cluster.LogIndex
	check        relayCheck
	// failures holds the site peers that have failed as this follower's relay.
	failures map[ledger.NodeID]relayFailure
	// barredUntil is the latest retryAt of this follower's own failures as a relay.
	barredUntil time.Time
	// deficit outlasts a brief failure of the routes through this follower, and probedAt is the last time at which it ended one.
	deficit  deficitSample
	probedAt time.Time
	// Until narrowUntil, this follower's link counts as narrower than that of a site peer.
	narrowUntil time.Time
}

// part is an append in flight.
type part struct {
	lastIndex   cluster.LogIndex
	windowBytes int
	sentAt      time.Time
	// precedingIndex is the last entry that was sent to the relay before the order for this part.
	precedingIndex cluster.LogIndex
	// isBacklog is set if the leader had applied all its entries before it sent them.
	isBacklog bool
}

// isOvertakenBy reports whether peer has already received the entries of this part, which is in flight to another follower.
func (p part) isOvertakenBy(peer *stream) bool {
	return p.lastIndex != 0 && p.lastIndex <= peer.receivedIndex
}

func (s *stream) getSentIndex() cluster.LogIndex {
	return s.start.Index + cluster.LogIndex(s.sentCount)
}

func (s *stream) getEndIndex() cluster.LogIndex {
	return s.start.Index + cluster.LogIndex(len(s.entries))
}

func (s *stream) hasUnsentEntries() bool {
	return s.sentCount < len(s.entries)
}

// isConfirmed reports whether the entries are known to continue the follower's log. Otherwise they are a probe.
func (s *stream) isConfirmed() bool {
	return s.matchIndex >= s.start.Index
}

// restartAt follows Raft to another place in the log, after a rejection or a probe.
func (s *stream) restartAt(start cluster.LogPosition) {
	s.start, s.entries, s.receivedIndex, s.isRestarted = start, nil, s.matchIndex, true
	s.markUnsent()
}

func (s *stream) markUnsent() {
	s.sentCount, s.parts, s.windowBytes, s.relayedIndex = 0, nil, 0, 0
	s.check.suspectedAt, s.check.sample = time.Time{}, lagSample{}
}

// buildAppend returns the append of the next count entries.
func (s *stream) buildAppend(count int) *raftpb.Message {
	previous, last := s.start, s.lastAppend
	if s.sentCount > 0 {
		previous = getPosition(s.entries[s.sentCount-1])
	}
	if previous.Index == cluster.LogIndex(last.GetIndex()) && count == len(last.Entries) {
		return last
	}
	return &raftpb.Message{
		Type: last.Type, From: last.From, To: last.To, Term: last.Term, Commit: last.Commit,
		LogTerm: new(uint64(previous.Term)), Index: new(uint64(previous.Index)), Entries: s.entries[s.sentCount : s.sentCount+count],
	}
}

func getPosition(entry *raftpb.Entry) cluster.LogPosition {
	return cluster.LogPosition{Term: ledger.Term(entry.GetTerm()), Index: cluster.LogIndex(entry.GetIndex())}
}

func (s *stream) recordPart(count, windowBytes int, round Round) {
	s.sentCount, s.windowBytes = s.sentCount+count, s.windowBytes+windowBytes
	s.parts = append(s.parts, part{lastIndex: s.getSentIndex(), windowBytes: windowBytes, sentAt: round.Now, isBacklog: s.getSentIndex() <= round.AppliedIndex})
	if s.relay != nil {
		s.relayedIndex, s.parts[len(s.parts)-1].precedingIndex = s.getSentIndex(), s.relay.getSentIndex()
	}
}

// acknowledge drops the parts and the entries through index, which may include unsent ones after markUnsent.
func (s *stream) acknowledge(index cluster.LogIndex) {
	if index > s.matchIndex {
		s.check.lostRunCount = 0
	}
	s.matchIndex, s.isRestarted = max(s.matchIndex, index), false
	for ; len(s.parts) > 0 && s.parts[0].lastIndex <= index; s.parts = s.parts[1:] {
		s.windowBytes -= s.parts[0].windowBytes
	}
	if index = min(index, s.getEndIndex()); index > s.start.Index {
		count := int(index - s.start.Index)
		s.start, s.sentCount = getPosition(s.entries[count-1]), max(s.sentCount-count, 0)
		clear(s.entries[:count])
		s.entries = s.entries[count:]
	}
}
