package fanout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// testLeader gives a Sender the appends of followers 2, 3 and 4, which share a link.
type testLeader struct {
	*Sender
	round Round
	// log[i] has index i.
	log  []*raftpb.Entry
	sent []sentAppend
}

type sentAppend struct {
	*raftpb.Message
	relayID ledger.NodeID
}

func newTestLeader(entryCount, entryBytes int) *testLeader {
	l := &testLeader{round: Round{Now: time.Unix(1000, 0), CommitLatency: 10 * time.Millisecond, HeartbeatInterval: 10 * time.Millisecond}}
	for index := range entryCount + 1 {
		l.log = append(l.log, &raftpb.Entry{Term: new(uint64(1 + index/7)), Index: new(uint64(index)), Data: make([]byte, entryBytes)})
	}
	l.Sender = NewSender(Options{
		GetLinkEstimate: func(ledger.NodeID) linkmeter.Estimate { return linkmeter.Estimate{} },
		Send: func(message *raftpb.Message, relayID ledger.NodeID) {
			l.sent = append(l.sent, sentAppend{message, relayID})
		},
		SharesLink:     func(_, _ ledger.NodeID) bool { return true },
		IsRemote:       func(ledger.NodeID) bool { return true },
		IsConnected:    func(ledger.NodeID) bool { return true },
		SupportsRelay:  func(ledger.NodeID) bool { return true },
		OnRelayFailure: func(_, _ ledger.NodeID) {},
	})
	l.SetRound(l.round)
	return l
}

func (l *testLeader) enqueueEntries(followerID ledger.NodeID, previousIndex, count int) {
	previous := l.log[previousIndex]
	l.Enqueue(&raftpb.Message{To: new(uint64(followerID)), Index: previous.Index, LogTerm: previous.Term, Entries: l.log[previousIndex+1:][:count]})
}

// flushBytes returns the bytes of entries that one Flush sends.
func (l *testLeader) flushBytes() (sizeBytes int) {
	l.sent = nil
	l.SetRound(l.round)
	l.Flush()
	for _, message := range l.sent {
		for _, entry := range message.Entries {
			sizeBytes += len(entry.Data)
		}
	}
	return sizeBytes
}

func TestOnlyABacklogThatNoCommitNeedsIsPaced(t *testing.T) {
	const entryCount, entryBytes = 500, minRemoteWindowBytes / 4
	l := newTestLeader(entryCount, entryBytes)
	l.round.AppliedIndex = entryCount
	l.RecordHeartbeatResponse(2, 0, l.round.Now)
	l.enqueueEntries(2, 0, entryCount)
	require.Zero(t, l.flushBytes(), "the bytes while the minimum round trip is measured")
	l.round.Now = l.round.Now.Add(time.Second)
	require.Equal(t, minRemoteWindowBytes, l.flushBytes())
	require.Zero(t, l.flushBytes())

	l.RecordProposal(entryBytes)
	require.Zero(t, l.flushBytes(), "the bytes within the backlog interval")
	l.RecordProposal(2 * entryBytes)
	l.round.Now = l.round.Now.Add(backlogInterval)
	require.Equal(t, 3*entryBytes, l.flushBytes(), "the bytes that match the proposals")
	l.RecordAcknowledgement(2, 7)
	require.Equal(t, minRemoteWindowBytes, l.flushBytes(), "the bytes that follow an acknowledgement")

	l.round.IsBacklogUrgent = true
	require.Equal(t, (entryCount-11)*entryBytes, l.flushBytes(), "the bytes that commits wait for")
}

// Followers 2 and 3 have both lost what is in flight, and 2 restarts first. If 3 then relied on 2 in turn, neither would ever get an entry.
func TestFollowersDoNotRelyOnEachOtherForLostEntries(t *testing.T) {
	l := newTestLeader(20, 1)
	l.enqueueEntries(3, 0, 10)
	l.flushBytes()
	l.enqueueEntries(2, 0, 20)
	l.flushBytes()
	require.Equal(t, ledger.NodeID(3), l.sent[0].relayID)
	l.enqueueEntries(3, 0, 20)
	l.flushBytes()
	require.Zero(t, l.sent[0].relayID, "the relay of the second restart")
}

// Raft's appends, the acknowledgements and the time are random. Whatever is sent must be a part of the log that Raft addressed to that follower.
func TestReleasedAppendsAreRunsOfTheLog(t *testing.T) {
	const entryCount = 300
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newTestLeader(entryCount, 1+random.IntN(20<<10))
		var endIndexes, sentIndexes [5]int
		for range 400 {
			id := ledger.NodeID(2 + random.IntN(3))
			switch random.IntN(12) {
			case 0:
				endIndexes[id] = random.IntN(endIndexes[id] + 1)
				l.enqueueEntries(id, endIndexes[id], 0)
			case 1, 2, 3, 4:
				count := min(random.IntN(6), entryCount-endIndexes[id])
				l.enqueueEntries(id, endIndexes[id], count)
				endIndexes[id] += count
			case 5, 6, 7:
				l.RecordAcknowledgement(id, cluster.LogIndex(max(sentIndexes[id]-random.IntN(3), 0)))
			case 8, 9:
				l.RecordHeartbeatResponse(id, 0, l.round.Now)
			case 10:
				l.RecordProposal(random.IntN(30 << 10))
			default:
				l.round.AppliedIndex, l.round.IsBacklogUrgent = cluster.LogIndex(random.IntN(entryCount)), random.IntN(4) == 0
			}
			l.round.Now = l.round.Now.Add(time.Duration(random.IntN(20)) * time.Millisecond)
			l.flushBytes()
			for _, message := range l.sent {
				first, to := int(message.GetIndex())+1, message.GetTo()
				last := first + len(message.Entries) - 1
				require.LessOrEqual(t, last, endIndexes[to], "seed=%d", seed)
				require.Equal(t, l.log[first-1].GetTerm(), message.GetLogTerm(), "seed=%d", seed)
				for offset, entry := range message.Entries {
					require.Same(t, l.log[first+offset], entry, "seed=%d", seed)
				}
				if message.relayID != 0 && len(message.Entries) > 0 {
					require.LessOrEqual(t, last, sentIndexes[message.relayID], "seed=%d: the relay was not sent the entries", seed)
				}
				sentIndexes[to] = max(sentIndexes[to], last)
			}
		}
	}
}
