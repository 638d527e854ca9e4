// Package instance runs one open replica, and gives other goroutines safe access to it.
//
// Invariant: no call outside the loop uses the files of a replica after Close has begun.
package instance

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/prefixdelete"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/deletionindex"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxInboxBytes bounds the peer messages that wait for the loop.
	maxInboxBytes = 256 << 20
	// Moving the loop's alarm costs a tenth of a needless wake-up, so the alarm is at most maxAlarmLead early.
	maxAlarmLead = 500 * time.Microsecond

	leadershipTransferTimeout = time.Second
)

// Instance is one replica from Open to Close, with its loop and stages. Its exported fields do not change once a Holder has it.
type Instance struct {
	Replica *replica.Replica
	// Follower is set on a standby, whose replica is read-only and has no loop.
	Follower *standby.Follower
	Runner   *stage.Runner
	// keyReadCount counts the lookups of TryReadKey that have not ended.
	keyReadCount atomic.Int32
	Getter       *history.Getter
	Scanner      *history.Scanner
	Deletions    *deletionindex.Index
	Gates        *ReadGates
	// Backlogs is nil on a standby.
	Backlogs *prefixdelete.BacklogWorker
	// DamageReports receives the damaged chunks that reads find. Further reports are dropped while it is full.
	DamageReports chan *chunkstore.DamageError

	scanStates scanStates
	events     *stage.Mailbox[stage.Event]
	// requests holds clients' events, which still run after the replica stops, to be refused.
	requests   *stage.Mailbox[stage.Event]
	inboxBytes atomic.Int64

	// lifetime is held for reading by every use of the replica outside the loop.
	lifetime sync.RWMutex
	closed   bool

	statusMutex sync.Mutex
	status      replica.Status
}

// New returns an Instance without a replica.
func New(limits admission.Limits) *Instance {
	return &Instance{
		Getter: history.NewGetter(), Gates: newReadGates(limits), DamageReports: make(chan *chunkstore.DamageError, 1),
		events: stage.NewMailbox[stage.Event](), requests: stage.NewMailbox[stage.Event](),
	}
}

// StartRunner starts the stages, whose results go to the loop.
func (i *Instance) StartRunner() {
	i.Runner = stage.StartRunner(i.events.Post)
}

// WaitForWorkers lets the stopped replica refuse requests meanwhile, since a worker's loopWait ignores its context.
func (i *Instance) WaitForWorkers(workers *sync.WaitGroup) {
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	for {
		select {
		case <-finished:
			return
		case <-i.requests.Signal:
			i.refuseRequests()
		}
	}
}

func (i *Instance) refuseRequests() {
	for _, request := range i.requests.Drain(nil) {
		_ = request()
	}
}

// RunLoop runs the replica until it fails or ctx ends.
func (i *Instance) RunLoop(ctx context.Context) (err error) {
	task := reactor.NewTask(reactor.Urgent, func(task *reactor.Task) { err = i.runRounds(ctx, task) })
	i.Runner.SetLoop(task)
	i.events.Task.Store(task)
	i.requests.Task.Store(task)
	defer context.AfterFunc(ctx, task.Wake)()
	task.Run()
	return err
}

func (i *Instance) runRounds(ctx context.Context, task *reactor.Task) error {
	alarm := reactor.NewAlarm(task)
	defer alarm.Close()
	defer host.ScheduleStallNotices(time.Time{}, 0, 0)
	var armedAt time.Time
	var events, requests, round []stage.Event
	for ; ctx.Err() == nil; task.Suspend() {
		events, requests = i.events.Drain(events), i.requests.Drain(requests)
		now := time.Now()
		if !now.Before(armedAt) {
			armedAt = time.Time{}
		}
		if len(events)+len(requests) == 0 && !armedAt.IsZero() {
			continue
		}
		// Requests come first and cannot fail, so an error loses none of them.
		round = append(append(round, requests...), events...)
		host.ObserveLoad(now)
		wakeAt, err := i.Replica.RunRound(now, ledger.Timestamp(now.UnixMicro()), round)
		if err != nil {
			return err
		}
		clear(round)
		round = round[:0]
		host.ScheduleStallNotices(i.Replica.GetStallNoticeSchedule())
		i.PublishStatus()
		if armedAt.IsZero() || wakeAt.Before(armedAt) || wakeAt.Sub(armedAt) > maxAlarmLead {
			armedAt = wakeAt
			alarm.SetDelay(time.Until(wakeAt))
		}
	}
	return nil
}

// Close answers every client of the stopped replica, waits for the stages and closes the files.
func (i *Instance) Close(cause error) error {
	i.EndUse()
	i.refuseRequests()
	i.Replica.GetStore().AbortStalledFlushes()
	i.Runner.Stop()
	i.Scanner.Close()
	return i.Replica.Close(cause)
}

// EndUse waits for the calls of UseReplica, and refuses later ones.
func (i *Instance) EndUse() {
	i.lifetime.Lock()
	defer i.lifetime.Unlock()
	i.closed = true
}

// UseReplica calls use unless the replica is closed, and keeps it open meanwhile.
func (i *Instance) UseReplica(use func() error) error {
	// The lock is refused only to let close proceed, which may be waiting for a stalled read.
	if i.lifetime.TryRLock() {
		defer i.lifetime.RUnlock()
		if !i.closed {
			return use()
		}
	}
	return fmt.Errorf("%w: it is reopening its data directory", cluster.ErrUnavailable)
}

// PostRequest queues a client's event. If it returns nil, the event will run.
func (i *Instance) PostRequest(request stage.Event) error {
	return i.UseReplica(func() error {
		i.requests.Post(request)
		return nil
	})
}

// PostAction queues action for the loop. It never runs if the loop has stopped.
func (i *Instance) PostAction(action func()) {
	i.events.Post(stage.NewEvent(action))
}

// StopWithError makes the loop return err.
func (i *Instance) StopWithError(err error) {
	i.events.Post(stage.ReportError(err))
}

// PostMessage decodes a peer's message on the caller's goroutine, and queues it for the loop.
func (i *Instance) PostMessage(peerID ledger.NodeID, message []byte) error {
	if waitingBytes := i.inboxBytes.Load(); waitingBytes > maxInboxBytes {
		return fmt.Errorf("%d bytes of messages wait for the loop", waitingBytes)
	}
	event, err := i.Replica.DecodeMessage(peerID, message)
	if err != nil {
		return err
	}
	sizeBytes := int64(len(message))
	i.inboxBytes.Add(sizeBytes)
	i.events.Post(func() error {
		i.inboxBytes.Add(-sizeBytes)
		return event()
	})
	return nil
}

// PublishStatus updates the result of GetStatus. Only the loop may call it while that runs.
func (i *Instance) PublishStatus() {
	status := i.Replica.GetStatus()
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	i.status = status
}

// GetStatus returns the status after the last round of the loop.
func (i *Instance) GetStatus() replica.Status {
	if i.Follower != nil {
		return i.getFollowerStatus()
	}
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	return i.status
}

// Resign returns when another node leads, or after leadershipTransferTimeout.
func (i *Instance) Resign() {
	i.PostAction(i.Replica.Resign)
	for deadline := time.Now().Add(leadershipTransferTimeout); time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		if i.GetStatus().Role != cluster.RoleLeader {
			return
		}
	}
}

// GetExemptLeader returns the argument of cluster.OrderForBulkWork. Release 0.2.0 orders the members by ID alone, and all must agree.
func (i *Instance) GetExemptLeader() ledger.NodeID {
	if status := i.GetStatus(); status.ClusterVersion >= ledger.ClusterVersion3 {
		return status.LeaderID
	}
	return 0
}

// DescribeRejoin first confirms the disk of the start confirmedStartID, unless that is 0.
func (i *Instance) DescribeRejoin(ctx context.Context, confirmedStartID uint64) (node cluster.RejoinNode, err error) {
	result := make(chan cluster.RejoinNode, 1)
	i.PostAction(func() {
		if confirmedStartID != 0 {
			i.Replica.ConfirmDisk(confirmedStartID)
		}
		result <- i.Replica.DescribeRejoin()
	})
	select {
	case node = <-result:
		return node, nil
	case <-ctx.Done():
		return node, ctx.Err()
	}
}
