package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// slowDisk is a store whose lookups complete in a later event, and a scheduler that runs each task at once.
type slowDisk struct {
	*referenceStore
	leader                   *testLeader
	blockingReadCount        int
	hasDirectReads, mayBlock bool
}

func (d *slowDisk) StartLookups(lookups []transaction.Lookup, complete func()) bool {
	for index := range lookups {
		if lookup := &lookups[index]; d.hasDirectReads {
			lookup.Entry, lookup.OmittedBytes, lookup.Err = d.referenceStore.GetSmallEntry(lookup.Key, nil)
		} else {
			lookup.Err = host.ErrNotCached
		}
	}
	if !d.mayBlock {
		d.leader.events = append(d.leader.events, stage.NewEvent(complete))
	}
	return d.mayBlock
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

func TestSmallRequestsBlockOnlyWithoutDirectReads(t *testing.T) {
	const requestCount = 100
	for _, hasDirectReads := range []bool{true, false} {
		l := newTestLeader(t, 1, 1000)
		disk := &slowDisk{referenceStore: l.store, leader: l, hasDirectReads: hasDirectReads}
		l.sequencer.options.Committed, l.sequencer.options.Scheduler = disk, disk
		for range requestCount {
			l.submitGroup(l.generateRequest(4))
		}
		l.requireDrained()
		require.Len(t, l.results, requestCount)
		require.Equal(t, !hasDirectReads, disk.blockingReadCount > 0)
	}
}
