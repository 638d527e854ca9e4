package sequencer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// slowDisk is a store whose cached reads complete after some polls, and a scheduler that runs each task at once.
type slowDisk struct {
	*referenceStore
	leader                               *testLeader
	requiredPollCount, blockingReadCount int
	mayBlock                             bool
}

type slowReadError struct {
	disk      *slowDisk
	key       []byte
	pollCount int
}

func (slowReadError) Error() string { return "read is pending" }
func (slowReadError) Unwrap() error { return host.ErrNotCached }

func (r slowReadError) ResumeRead() (transaction.Entry, int, error) {
	if r.pollCount++; r.pollCount < r.disk.requiredPollCount {
		return transaction.Entry{}, 0, r
	}
	return r.disk.referenceStore.GetSmallEntry(r.key, nil)
}

func (d *slowDisk) GetCachedEntry(key, _ []byte) (transaction.Entry, int, error) {
	return transaction.Entry{}, 0, slowReadError{disk: d, key: key}
}

func (d *slowDisk) GetSmallEntry(key, likelyValue []byte) (transaction.Entry, int, error) {
	require.True(d.leader.t, d.mayBlock, "a lookup task blocks")
	d.blockingReadCount++
	return d.referenceStore.GetSmallEntry(key, likelyValue)
}

func (d *slowDisk) runTask(task stage.Task, mayBlock bool) {
	d.mayBlock = mayBlock
	if completion := task(); completion != nil {
		d.leader.events = append(d.leader.events, completion)
	}
}

func (d *slowDisk) Schedule(_ stage.Stage, task stage.Task) { d.runTask(task, true) }
func (d *slowDisk) ScheduleLookup(task stage.Task)          { d.runTask(task, false) }
func (d *slowDisk) SchedulePoll(task stage.Task)            { d.runTask(task, false) }

func TestSmallRequestsPollTheDiskBeforeTheyBlock(t *testing.T) {
	const requestCount = 100
	for _, requiredPollCount := range []int{3, math.MaxInt} {
		l := newTestLeader(t, 1, 1000)
		disk := &slowDisk{referenceStore: l.store, leader: l, requiredPollCount: requiredPollCount}
		l.sequencer.options.Committed, l.sequencer.options.Scheduler = disk, disk
		for range requestCount {
			l.submitGroup(l.generateRequest(4))
		}
		l.requireDrained()
		require.Len(t, l.results, requestCount)
		require.Equal(t, requiredPollCount == math.MaxInt, disk.blockingReadCount > 0)
	}
}
