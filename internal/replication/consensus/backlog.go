package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

const (
	backlogReadBytes = 8 << 20
	// maxBacklogRuns is the number of lagging followers that are served without rereading.
	maxBacklogRuns = 4
)

// backlogReader reads old entries for a lagging follower outside the loop, where
// a slow disk would delay heartbeats until the leader is deposed. It holds only
// applied entries, which never change.
type backlogReader struct {
	log       *wal.Log
	scheduler stage.Scheduler
	// runs holds consecutive entries, oldest read first.
	runs      [][]*raftpb.Entry
	isReading bool
}

// takeEntries returns entries from low and below high. If it has none yet, it
// starts to read them; Raft asks again at the follower's next heartbeat response.
func (b *backlogReader) takeEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	for runIndex, run := range b.runs {
		if low < run[0].GetIndex() || low > run[len(run)-1].GetIndex() {
			continue
		}
		run = run[low-run[0].GetIndex():]
		count, sizeBytes := 0, uint64(0)
		for ; count < len(run) && run[count].GetIndex() < high && sizeBytes < maxBytes; count++ {
			sizeBytes += uint64(len(run[count].Data))
		}
		if count == len(run) {
			b.runs = slices.Delete(b.runs, runIndex, runIndex+1)
		}
		return run[:count:count]
	}
	b.startRead(low, high)
	return nil
}

func (b *backlogReader) startRead(low, high uint64) {
	if b.isReading {
		return
	}
	b.isReading = true
	b.scheduler.Schedule(stage.Backlog, func() stage.Event {
		entries, err := b.log.ReadBacklog(low, high, backlogReadBytes)
		if err != nil && !errors.Is(err, raft.ErrCompacted) {
			return stage.ReportError(fmt.Errorf("read log entries [%d, %d): %w", low, high, err))
		}
		return stage.NewEvent(func() {
			b.isReading = false
			if len(entries) > 0 {
				b.runs = append(slices.Delete(b.runs, 0, max(len(b.runs)+1-maxBacklogRuns, 0)), entries)
			}
		})
	})
}
