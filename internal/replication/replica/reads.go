package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// One round confirms every read that arrived before it started. The next
	// starts when it is answered, but on a slow link after maxReadDelay if reads
	// are waiting, and after readRoundTimeout in any case, as it may be lost.
	maxReadDelay     = 2 * time.Millisecond
	readRoundTimeout = 20 * time.Millisecond
	readScanInterval = 10 * time.Millisecond

	starvedReason = "its process is starved of CPU time"
)

var (
	errStopped    = fmt.Errorf("%w: it is stopping or repairing its data", cluster.ErrUnavailable)
	errRecovering = fmt.Errorf("%w: it is recovering", cluster.ErrUnavailable)
	errStarved    = fmt.Errorf("%w: %s", cluster.ErrUnavailable, starvedReason)
	errNoLeader   = fmt.Errorf("%w: it reaches no leader", cluster.ErrUnavailable)
)

// Read waits until the store is recent enough to be read.
type Read struct {
	// With Session, the store must have decided MinID: committed or invalid.
	// Without, it must hold every write that committed before the Read arrived.
	Session  bool
	MinID    ledger.TransactionID
	Deadline time.Time
	// OnComplete is called once, on the loop.
	OnComplete func(error)
}

// readRound is one ReadIndex request and the reads that preceded it.
type readRound struct {
	context []byte
	// index is 0 until the leader has confirmed the round.
	index cluster.LogIndex
	reads []*Read
}

type readQueue struct {
	sessions []*Read
	arrived  []*Read
	// rounds is in start order. The confirmed rounds are a prefix.
	rounds      []*readRound
	lastRoundAt time.Time
	nextScanAt  time.Time
	heldCount   int
}

// Read takes ownership of read, and completes it by its deadline. The caller bounds their number.
func (r *Replica) Read(read *Read) {
	queue := &r.reads
	switch {
	case r.stopped:
		read.OnComplete(errStopped)
	case r.consensus.GetState().Role == cluster.RoleRecovering:
		read.OnComplete(errRecovering)
	case !read.Session && r.detector.IsStarved():
		read.OnComplete(errStarved)
	case read.Session:
		queue.heldCount++
		queue.sessions = append(queue.sessions, read)
	default:
		queue.heldCount++
		queue.arrived = append(queue.arrived, read)
	}
}

// CancelRead ends read as at its deadline. It may already be complete.
func (r *Replica) CancelRead(read *Read) {
	read.Deadline = r.now
}

func (r *Replica) advanceReads() {
	queue := &r.reads
	if queue.heldCount == 0 {
		queue.rounds = nil
		return
	}
	queue.sessions = queue.completeReads(queue.sessions, nil, func(read *Read) bool {
		if r.genesis.IsAncestorID(read.MinID) {
			return r.applied.IsRestoreComplete(r.genesis)
		}
		return r.applied.LastID.Version >= read.MinID.Version || r.applied.Log.Term > read.MinID.Term || read.MinID.Term > r.genesis.GetTermLimit(r.applied.Log.Term)
	})
	for queue.hasAnswerableRound(r.applied.Log.Index) {
		queue.completeReads(queue.rounds[0].reads, nil, selectAll)
		queue.rounds = slices.Delete(queue.rounds, 0, 1)
	}
	if r.routing.reachability == detector.RelayOnly {
		queue.failAll(cluster.ErrRelayOnly)
		return
	}
	if r.routing.reachability != detector.Reachable {
		queue.failAll(errNoLeader)
		return
	}
	if !r.now.Before(queue.nextScanAt) {
		queue.nextScanAt = r.now.Add(readScanInterval)
		queue.failReads(cluster.ErrTimeout, func(read *Read) bool { return !r.now.Before(read.Deadline) })
	}
	r.wakeBy(queue.nextScanAt)
	r.startReadRound()
}

func (r *Replica) startReadRound() {
	queue := &r.reads
	if isUnconfirmed := len(queue.rounds) > 0 && queue.rounds[len(queue.rounds)-1].index == 0; isUnconfirmed {
		dueAt := queue.lastRoundAt.Add(readRoundTimeout)
		if len(queue.arrived) > 0 {
			dueAt = queue.lastRoundAt.Add(maxReadDelay)
		}
		if r.now.Before(dueAt) {
			r.wakeBy(dueAt)
			return
		}
	} else if len(queue.arrived) == 0 {
		return
	}
	// Raft lets a sole voter answer before it has committed in its term.
	if r.observed.LeaderID == 0 || r.observed.Role == cluster.RoleLeader && r.applied.Log.Term != r.observed.Term {
		return
	}
	context := binary.LittleEndian.AppendUint64(nil, r.options.Random.Uint64())
	queue.rounds = append(queue.rounds, &readRound{context: context, reads: queue.arrived})
	queue.arrived, queue.lastRoundAt = nil, r.now
	r.consensus.RequestReadIndex(context)
}

// confirmRound records the leader's answer, which also covers all earlier rounds.
func (q *readQueue) confirmRound(context []byte, index cluster.LogIndex) {
	last := slices.IndexFunc(q.rounds, func(round *readRound) bool { return bytes.Equal(round.context, context) })
	for _, round := range q.rounds[:last+1] {
		if round.index == 0 {
			round.index = index
		}
	}
}

// restartRounds starts another round at once, since the last may be lost.
func (q *readQueue) restartRounds() {
	q.lastRoundAt = time.Time{}
}

// discardConfirmations follows a change of term. An index may have been that of an offered entry, which the next leader need not have.
func (q *readQueue) discardConfirmations() {
	for _, round := range q.rounds {
		round.context, round.index = nil, 0
	}
	q.restartRounds()
}

func (q *readQueue) waitsForLeader() bool {
	return len(q.arrived) > 0 || len(q.rounds) > 0 && q.rounds[len(q.rounds)-1].index == 0
}

func (q *readQueue) hasAnswerableRound(appliedIndex cluster.LogIndex) bool {
	return len(q.rounds) > 0 && q.rounds[0].index != 0 && q.rounds[0].index <= appliedIndex
}

func (q *readQueue) failAll(err error) {
	q.failReads(err, selectAll)
	q.rounds = nil
}

func (q *readQueue) failReads(err error, isSelected func(*Read) bool) {
	q.sessions = q.completeReads(q.sessions, err, isSelected)
	q.arrived = q.completeReads(q.arrived, err, isSelected)
	for _, round := range q.rounds {
		round.reads = q.completeReads(round.reads, err, isSelected)
	}
	// An empty round matters only while an earlier round may need its answer.
	for len(q.rounds) > 0 && len(q.rounds[0].reads) == 0 {
		q.rounds = q.rounds[1:]
	}
}

// completeReads completes the selected reads with err, and returns the others.
func (q *readQueue) completeReads(reads []*Read, err error, isSelected func(*Read) bool) []*Read {
	return slices.DeleteFunc(reads, func(read *Read) bool {
		if !isSelected(read) {
			return false
		}
		q.heldCount--
		read.OnComplete(err)
		return true
	})
}

func selectAll(*Read) bool {
	return true
}
