package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// outboundMessage is an encoded message and its destination.
type outboundMessage struct {
	peerID     ledger.NodeID
	streamType cluster.StreamType
	payload    []byte
	// tail continues payload.
	tail []byte
}

// logWrite is an update, and what may happen only once that update and all
// earlier ones are durable. The update may be empty.
type logWrite struct {
	update wal.Update
	// certifies is nonzero on the write that stores a WriterID: from then on the
	// sync marker records that writer ID.
	certifies rejoin.WriterID
	messages  []outboundMessage
	responses []*raftpb.Message
	onDurable func() error
	queuedAt  time.Time
}

func (w *logWrite) hasUpdate() bool {
	return w.update.HardState != nil || len(w.update.Entries) > 0 || w.update.Metadata != nil
}

// logWriter group-commits: one sync covers everything queued during the previous one.
type logWriter struct {
	log        *wal.Log
	syncMarker *rejoin.SyncMarker
	network    Network
	scheduler  stage.Scheduler
	// onWritten runs on the loop for each group that has become durable.
	onWritten func([]*logWrite) error
	queue     stage.Queue[*logWrite]

	// Owned by the Log stage while a write is pending.
	writerID rejoin.WriterID
	updates  []wal.Update
	failure  error

	// Owned by the loop.
	pendingCount   int
	syncLatency    time.Duration
	preparingSpare bool
	// syncedPosition is the end of the durable log.
	syncedPosition cluster.LogPosition
}

// submitWrite queues write behind the earlier ones.
func (n *Node) submitWrite(write *logWrite) {
	write.queuedAt = n.now
	n.disk.writer.queueWrite(write)
}

func (w *logWriter) queueWrite(write *logWrite) {
	w.pendingCount++
	if !w.queue.Push(write) {
		return
	}
	w.scheduler.Schedule(stage.Log, func() stage.Event {
		writes := w.queue.Drain(nil)
		if err := w.writeGroup(writes); err != nil {
			return stage.ReportError(err)
		}
		return func() error { return w.onWritten(writes) }
	})
}

// writeGroup runs on the Log stage. The order is the protocol: sync, then the
// sync marker, then the votes and acknowledgements.
func (w *logWriter) writeGroup(writes []*logWrite) error {
	if w.failure == nil {
		w.failure = w.syncUpdates(writes)
	}
	if w.failure != nil {
		return w.failure
	}
	stage.FinishLogWrite(w.scheduler)
	for _, write := range writes {
		sendMessages(w.network, write.messages)
	}
	return nil
}

func (w *logWriter) syncUpdates(writes []*logWrite) error {
	clear(w.updates)
	w.updates = w.updates[:0]
	for _, write := range writes {
		if write.hasUpdate() {
			w.updates = append(w.updates, write.update)
		}
		w.writerID = cmp.Or(write.certifies, w.writerID)
	}
	if len(w.updates) == 0 {
		return nil
	}
	sequence, err := w.log.Append(w.updates)
	if err != nil {
		err = fmt.Errorf("append to the write-ahead log: %w", err)
		if errors.Is(err, syscall.ENOSPC) {
			return err
		}
		// After a failed sync the page cache may show data that the disk lacks.
		return errors.Join(err, w.syncMarker.Revoke())
	}
	if w.writerID == 0 {
		return nil
	}
	return w.syncMarker.RecordSync(w.writerID, sequence)
}

// partSender is a Network that sends the concatenation of head and tail without building it.
type partSender interface {
	SendParts(peer ledger.NodeID, streamType cluster.StreamType, head, tail []byte) bool
}

func sendMessages(network Network, messages []outboundMessage) {
	for _, message := range messages {
		if sender, acceptsParts := network.(partSender); acceptsParts {
			sender.SendParts(message.peerID, message.streamType, message.payload, message.tail)
		} else {
			network.Send(message.peerID, message.streamType, append(message.payload, message.tail...))
		}
	}
}

func (n *Node) completeWrites(writes []*logWrite) error {
	n.disk.writer.pendingCount -= len(writes)
	if writes[0].hasUpdate() {
		n.disk.writer.syncLatency = detector.SmoothLatency(n.disk.writer.syncLatency, n.now.Sub(writes[0].queuedAt))
	}
	for _, write := range writes {
		if len(write.update.Entries) > 0 {
			n.disk.writer.syncedPosition = getEndPosition(write.update.Entries)
			n.relay.dropWrittenEntries(n.disk.writer.syncedPosition.Index)
			if n.state.Role == cluster.RoleRecovering {
				n.refreshState()
			}
		}
		for _, message := range write.messages {
			n.detector.RecordSend(message.peerID)
		}
		for _, response := range write.responses {
			n.stepRaft(response)
		}
		if write.onDurable != nil {
			if err := write.onDurable(); err != nil {
				return err
			}
		}
	}
	n.disk.writer.prepareSpareSegment()
	return nil
}

func getEndPosition(entries []*raftpb.Entry) cluster.LogPosition {
	last := entries[len(entries)-1]
	return cluster.LogPosition{Term: ledger.Term(last.GetTerm()), Index: cluster.LogIndex(last.GetIndex())}
}

func (w *logWriter) prepareSpareSegment() {
	if w.preparingSpare || !w.log.NeedsSpare() {
		return
	}
	w.preparingSpare = true
	w.scheduler.Schedule(stage.Maintenance, func() stage.Event {
		err := w.log.PrepareSpare()
		return func() error {
			w.preparingSpare = false
			return err
		}
	})
}
