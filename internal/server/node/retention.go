package node

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/prefixdelete"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxBacklogBytesPerSecond = 64 << 20
	backlogReadTimeout       = 10 * time.Second
)

// newBacklogWorker precedes the replica's loop.
func (n *Node) newBacklogWorker(current *instance.Instance) *prefixdelete.BacklogWorker {
	limiter := n.disk.Governor.NewLimiter(maxBacklogBytesPerSecond, func(float64) float64 { return maxBacklogBytesPerSecond })
	worker := &prefixdelete.BacklogWorker{
		Replica: backlogReplica{indexedReplica{n, current}, limiter}, Ages: current.Replica.GetAges(), GetTime: time.Now,
		CreatedAt: n.config.Genesis.GetGenesisAt(ledger.GenesisID.Version).CreatedAt, Logger: n.logger,
	}
	lastRecord, err := readLastRecord(current.Replica.GetChunks())
	if err := errors.Join(err, worker.LoadEvidence(&lastRecord)); err != nil {
		n.logger.Warn("could not read the time evidence, so keys under a retention policy may expire late", "error", err)
	}
	return worker
}

// readLastRecord returns the ID and the time of the newest record, or zero if the open chunk is empty and its predecessor pruned.
func readLastRecord(chunks *chunkstore.Store) (record ledger.Record, _ error) {
	version := chunks.GetLastID().Version
	if version == 0 || version < chunks.GetFirstLocalVersion() {
		return record, nil
	}
	frames, err := chunks.ReadFrames(version, 1)
	if err == nil {
		frames, _, err = ledger.CutFrame(frames)
	}
	if err == nil {
		err = record.DecodePrefix(frames[ledger.FrameHeaderBytes:])
	}
	if err != nil {
		return ledger.Record{}, err
	}
	return record, nil
}

// getRetentionStatus returns the zero value while no replica is open.
func (n *Node) getRetentionStatus() prefixdelete.Status {
	if current := n.replicas.Load(); current != nil && current.Backlogs != nil {
		return current.Backlogs.GetStatus()
	}
	return prefixdelete.Status{}
}

// backlogReplica implements prefixdelete.Replica.
type backlogReplica struct {
	indexedReplica
	limiter *pacing.Limiter
}

func (r backlogReplica) GetPosition() prefixdelete.Position {
	position, status := r.indexedReplica.GetPosition(), r.current.GetStatus()
	return prefixdelete.Position{
		Term: status.Term, Leader: r.node.peers.GetMemberBuild(status.LeaderID),
		Retention: position.Expiry.Retention, LastVersion: position.LastID.Version, Time: position.Time, Clock: status.Clock,
		MayWrite: status.LeaderID == r.node.config.NodeID && position.ClusterVersion >= ledger.ClusterVersion3 && r.node.succession.GetView().CheckServing() == nil,
	}
}

func (r backlogReplica) WaitUntilCurrent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backlogReadTimeout)
	defer cancel()
	return r.current.WaitUntilReadable(ctx, service.Consistency{})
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
