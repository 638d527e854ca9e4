package lookup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
)

const (
	diskModelStep      = 250 * time.Microsecond
	modelCommitLatency = 2 * time.Millisecond
)

// diskModel connects a Preparer and a Forwarder to a leader, under one request per step. A read takes from half to 1.5 times its disk's latency.
type diskModel struct {
	random                      *rand.Rand
	step                        int
	events                      map[int][]func()
	preparer                    *Preparer
	forwarder                   *forward.Forwarder
	entryLatency, leaderLatency time.Duration
	counts                      diskModelCounts
}

type diskModelCounts struct {
	requestCount, entryReadCount, leaderReadCount int
	totalWait                                     time.Duration
}

func newDiskModel(seed uint64) *diskModel {
	m := &diskModel{random: rand.New(rand.NewPCG(seed, 0)), events: map[int][]func(){}}
	m.forwarder = forward.NewForwarder(m.random)
	store := &modelStore{log: new([]modelWrite), afterRead: func() { m.counts.entryReadCount++ }}
	m.preparer = NewPreparer(Options{Store: store, Scheduler: m, Counters: new(Counters), Forward: m.forwarder.AddSubmission})
	return m
}

func (m *diskModel) getTime() time.Time {
	return time.Unix(1, 0).Add(time.Duration(m.step) * diskModelStep)
}

func (m *diskModel) scheduleEvent(delay time.Duration, event func()) {
	dueStep := m.step + 1 + int(delay/diskModelStep)
	m.events[dueStep] = append(m.events[dueStep], event)
}

func (m *diskModel) drawReadTime(latency time.Duration) time.Duration {
	return time.Duration(float64(latency) * (0.5 + m.random.Float64()))
}

// Schedule implements stage.Scheduler. A read that has started costs the disk as much if it is abandoned.
func (m *diskModel) Schedule(_ stage.Stage, task stage.Task) {
	completion := task()
	m.scheduleEvent(m.drawReadTime(m.entryLatency), func() { _ = completion() })
}

func (m *diskModel) answerRequests(requests []forward.Request) {
	for _, request := range requests {
		delay := modelCommitLatency
		if len(request.Findings) == 0 {
			m.counts.leaderReadCount++
			delay += m.drawReadTime(m.leaderLatency)
		}
		m.scheduleEvent(delay, func() {
			m.forwarder.HandleReplies(m.getTime(), []forward.Reply{{CorrelationID: request.CorrelationID, Result: transaction.Result{Code: transaction.Committed}}})
		})
	}
}

// runFor returns the counts of that duration.
func (m *diskModel) runFor(duration time.Duration) diskModelCounts {
	m.counts = diskModelCounts{}
	for range duration / diskModelStep {
		m.step++
		now := m.getTime()
		m.preparer.StartRound(now, m.forwarder.GetRoundTrip(), m.forwarder.GetUnpreparedRoundTrip(now))
		for _, event := range m.events[m.step] {
			event()
		}
		delete(m.events, m.step)
		m.counts.requestCount++
		request := transaction.Request{Writes: []transaction.Write{{Key: []byte("key")}}}
		m.preparer.AddSubmission(forward.NewSubmission([]transaction.Request{request}, make([]transaction.Result, 1), false, now.Add(time.Minute),
			func() { m.counts.totalWait += m.getTime().Sub(now) }))
		m.preparer.Advance()
		m.forwarder.SendRequests(now, 1<<20, m.answerRequests)
	}
	return m.counts
}

func TestEachKeyIsReadOnceWhileAllDisksAreSlow(t *testing.T) {
	for seed, latency := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond, 50 * time.Millisecond} {
		m := newDiskModel(uint64(seed))
		m.entryLatency, m.leaderLatency = latency, latency
		m.runFor(time.Second)
		counts := m.runFor(4 * time.Second)
		t.Logf("latency=%v: %+v", latency, counts)
		assert.LessOrEqual(t, counts.entryReadCount+counts.leaderReadCount, counts.requestCount*102/100, "latency=%v: the reads of both disks", latency)
		assert.LessOrEqual(t, counts.leaderReadCount, counts.requestCount/8, "latency=%v: the reads of the leader", latency)
	}
}

func TestLeaderReadsOnceOnlyTheEntryNodesDiskIsSlow(t *testing.T) {
	m := newDiskModel(1)
	m.entryLatency, m.leaderLatency = 40*time.Millisecond, 40*time.Millisecond
	m.runFor(time.Second)
	m.leaderLatency = time.Millisecond
	m.runFor(500 * time.Millisecond)
	counts := m.runFor(2 * time.Second)
	t.Logf("%+v", counts)
	require.Less(t, counts.totalWait/time.Duration(counts.requestCount), 2*modelCommitLatency, "the mean wait in the model's time")
	require.LessOrEqual(t, counts.entryReadCount, counts.requestCount/50, "the reads of the slow disk")
}
