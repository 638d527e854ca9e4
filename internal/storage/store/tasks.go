package store

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// bulkWorkerCount keeps a disk and a connection busy while others compute checksums.
const bulkWorkerCount = 4

// RunTasks calls run for each index below taskCount, and starts no call after an
// error. Calls overlap unless o.Deterministic is set.
func (o Options) RunTasks(taskCount int, run func(index int) error) error {
	var claimedCount atomic.Int64
	work := func() error {
		for index := int(claimedCount.Add(1)) - 1; index < taskCount; index = int(claimedCount.Add(1)) - 1 {
			if err := run(index); err != nil {
				claimedCount.Store(int64(taskCount))
				return err
			}
		}
		return nil
	}
	if o.Deterministic || taskCount <= 1 {
		return work()
	}
	var workers errgroup.Group
	for range min(taskCount, cmp.Or(o.WorkerCount, bulkWorkerCount)) {
		workers.Go(work)
	}
	return workers.Wait()
}
