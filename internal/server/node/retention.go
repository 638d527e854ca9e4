package node

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/prefixdelete"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxBacklogBytesPerSecond = 64 << 20
	backlogReadTimeout       = 10 * time.Second
)

// deleteBacklogs deletes the keys that precede their retention policy, until ctx ends.
func (n *Node) deleteBacklogs(ctx context.Context, current *instance.Instance) {
	limiter := n.disk.Governor.NewLimiter(maxBacklogBytesPerSecond, func(float64) float64 { return maxBacklogBytesPerSecond })
	worker := prefixdelete.BacklogWorker{Replica: backlogReplica{indexedReplica{n, current}, limiter}, Logger: n.logger}
	worker.Run(ctx)
}

// backlogReplica implements prefixdelete.Replica.
type backlogReplica struct {
	indexedReplica
	limiter *pacing.Limiter
}

func (r backlogReplica) IsLeader() bool {
	return r.current.GetStatus().LeaderID == r.node.config.NodeID
}

func (r backlogReplica) GetRetention() (*retention.State, ledger.Timestamp) {
	position := r.GetPosition()
	return position.Expiry.Retention, position.Time
}

func (r backlogReplica) AdvanceTime() error {
	return r.node.ledger.CommitTimeBarrier()
}

func (r backlogReplica) FindLastVersion(ctx context.Context, limit ledger.Timestamp) (ledger.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, backlogReadTimeout)
	defer cancel()
	id, err := r.node.ledger.FindLastID(ctx, limit)
	return id.Version, err
}

func (r backlogReplica) ScanItems(ctx context.Context, scan transaction.ScanRange) (transaction.Page, error) {
	readContext, cancel := context.WithTimeout(ctx, backlogReadTimeout)
	defer cancel()
	page, err := clientBackend{r.node}.ScanItems(readContext, scan, service.Consistency{})
	if err != nil {
		return page, err
	}
	sizeBytes := 0
	for _, item := range page.Items {
		sizeBytes += len(item.Key) + len(item.Value)
	}
	return page, r.limiter.WaitN(ctx, sizeBytes)
}
