package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// The only log that reaches a minimum vote position may be that of a node that cannot win an election: a closed
// replica, a learner, or a node that recovers, has resigned or reaches no majority. Its last
// entries may be committed, so the position must stay. A node without a leader copies those entries instead.
//
// That is safe for the reason that a vote is: a log with a later end holds every committed entry of the node's own.
// The copy acknowledges nothing.
//
// Invariant: a log's commit index covers each configuration change that the proposer of a later entry had applied.
// Raft applies those before it campaigns, so outdated voters elect no leader. As in a MsgApp, each part therefore
// carries the commit index of the source, and the WAL stores it atomically with the entries.

// minLogCopyRoundCount campaign timeouts let an open replica win an election first.
const minLogCopyRoundCount = 3

// maxLogPartTimeout bounds the wait for a part. The interval before the previous one may include an outage of its source.
const maxLogPartTimeout = 30 * time.Second

// logCopyProgress keeps duplicate parts from filling a slow link. It affects only which requests are sent.
type logCopyProgress struct {
	// copiedIndex is the highest end of a part since the last request to all voters.
	copiedIndex cluster.LogIndex
	// sourceID is the sender of the last part.
	sourceID ledger.NodeID
	// waitingSince is the time of the last part or of a later connection to its sender, or else of the first request.
	waitingSince time.Time
	// retryAt is the earliest time of the next request to all voters.
	retryAt time.Time
	// furthestRequest outlives a retry, since the commit index does not follow a copy of uncommitted entries.
	furthestRequest sentLogRequest
}

// sentLogRequest is a request that a retry repeats. It expires because peerID's log may no longer continue this one after afterIndex.
type sentLogRequest struct {
	peerID     ledger.NodeID
	afterIndex cluster.LogIndex
	expiresAt  time.Time
}

// LogRequest asks a node without a leader, whose log reaches MinEnd, for the entries after AfterIndex.
type LogRequest struct {
	MinEnd     cluster.LogPosition
	AfterIndex cluster.LogIndex
}

func (q LogRequest) encode() []byte {
	return codec.AppendUvarint(rejoin.AppendPosition([]byte{byte(cluster.LogRequestMessage)}, q.MinEnd), q.AfterIndex)
}

// DecodeLogRequest decodes the body of a message.
func DecodeLogRequest(body []byte) (LogRequest, error) {
	decoder := codec.NewDecoder(body)
	request := LogRequest{MinEnd: rejoin.ReadPosition(&decoder), AfterIndex: cluster.LogIndex(decoder.ReadUvarint())}
	if err := decoder.Finish(); err != nil {
		return LogRequest{}, fmt.Errorf("decode log request: %w", err)
	}
	return request, nil
}

// LogEntries is a part of the log that ends at logEnd.
type LogEntries struct {
	logEnd cluster.LogPosition
	// part has Term, Commit, LogTerm, Index and at least one entry, as in a MsgApp.
	part *raftpb.Message
}

func (e LogEntries) encode() ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(rejoin.AppendPosition([]byte{byte(cluster.LogEntriesMessage)}, e.logEnd), e.part)
}

// DecodeLogEntries decodes the body of a message.
func DecodeLogEntries(body []byte) (LogEntries, error) {
	decoder := codec.NewDecoder(body)
	entries := LogEntries{logEnd: rejoin.ReadPosition(&decoder), part: &raftpb.Message{}}
	encoding := decoder.ReadRemainder()
	err := cmp.Or(decoder.Finish(), proto.Unmarshal(encoding, entries.part))
	if err == nil && len(entries.part.Entries) == 0 {
		err = errors.New("it has no entry")
	}
	for offset, entry := range entries.part.Entries {
		if expected := entries.part.GetIndex() + 1 + uint64(offset); err == nil && entry.GetIndex() != expected {
			err = fmt.Errorf("entry has index=%d, expected %d", entry.GetIndex(), expected)
		}
	}
	if err != nil {
		return LogEntries{}, fmt.Errorf("decode log entries: %w", err)
	}
	return entries, nil
}

// HandleLogRequest sends the next entries, if it has any. An error ends the Responder.
func (r *Responder) HandleLogRequest(peerID ledger.NodeID, request LogRequest) error {
	return r.disk.sendLogEntries(r.log, peerID, request)
}

// HandleLogRequest is Responder.HandleLogRequest for an open replica. It answers only if it has no leader.
func (r *Rejoiner) HandleLogRequest(peerID ledger.NodeID, request LogRequest) error {
	n := r.node
	if n.DrainReady(); n.state.LeaderID != 0 {
		return nil
	}
	if r.disk.writer.syncedPosition != r.disk.lastPosition {
		return nil // The WAL does not show the end of the log yet. The request is repeated.
	}
	return r.disk.sendLogEntries(n.options.Log, peerID, request)
}

func (d *diskState) sendLogEntries(log entryReader, peerID ledger.NodeID, request LogRequest) error {
	logEnd := d.lastPosition
	firstIndex, _ := log.FirstIndex()
	afterIndex := max(uint64(request.AfterIndex), firstIndex-1)
	if logEnd.Compare(request.MinEnd) < 0 || afterIndex >= uint64(logEnd.Index) {
		return nil
	}
	// A session delivers a part across reconnections, so a repeated request needs no second copy behind it. PendingBytes depends on no time.
	if last, found := d.sentPartIndexes[peerID]; found && last == afterIndex && d.options.Network.GetLinkEstimate(peerID, time.Time{}).PendingBytes > 0 {
		return nil
	}
	if d.sentPartIndexes == nil {
		d.sentPartIndexes = map[ledger.NodeID]uint64{}
	}
	d.sentPartIndexes[peerID] = afterIndex
	entries, err := log.ReadAvailableEntries(afterIndex+1, uint64(logEnd.Index)+1, maxAppendBytes)
	if len(entries) > 0 {
		afterIndex = entries[0].GetIndex() - 1
	}
	term, termErr := log.Term(afterIndex)
	if err = cmp.Or(err, termErr); errors.Is(err, raft.ErrCompacted) {
		return nil // The WAL was trimmed concurrently, or has no readable entry after afterIndex.
	} else if err != nil {
		return fmt.Errorf("read the log after index %d: %w", afterIndex, err)
	}
	part := &raftpb.Message{Term: new(d.hardState.GetTerm()), Commit: new(d.hardState.GetCommit()), LogTerm: &term, Index: &afterIndex, Entries: entries}
	message, err := LogEntries{logEnd, part}.encode()
	if err == nil {
		d.options.Network.Send(peerID, cluster.DataStream, message)
	}
	return err
}

// startLogCopy asks all voters for the entries after the commit index, unless parts still arrive.
// The recipient of the furthest request gets that one again instead.
func (r *Rejoiner) startLogCopy() {
	now := r.node.now
	if now.Before(r.logCopy.retryAt) {
		return
	}
	furthest := r.logCopy.furthestRequest
	if !now.Before(furthest.expiresAt) {
		furthest = sentLogRequest{}
	}
	r.logCopy = logCopyProgress{sourceID: r.logCopy.sourceID, waitingSince: cmp.Or(r.logCopy.waitingSince, now), furthestRequest: furthest}
	for _, voterID := range r.getKnownVoterIDs() {
		if voterID == furthest.peerID {
			r.requestLogEntries(voterID, furthest.afterIndex)
		} else {
			r.requestLogEntries(voterID, 0)
		}
	}
}

// continueLogCopy follows a part that the log holds. A duplicate requests nothing, but it defers
// the retry, since the requested part may be queued behind it.
func (r *Rejoiner) continueLogCopy(peerID ledger.NodeID, partEndIndex cluster.LogIndex) {
	now, progress := r.node.now, &r.logCopy
	partInterval := now.Sub(cmp.Or(progress.waitingSince, now))
	progress.sourceID, progress.waitingSince, progress.retryAt = peerID, now, now.Add(min(maxBackoff+2*partInterval, maxLogPartTimeout))
	if partEndIndex > progress.copiedIndex {
		progress.copiedIndex = partEndIndex
		r.requestLogEntries(peerID, partEndIndex)
		if partEndIndex > progress.furthestRequest.afterIndex {
			progress.furthestRequest = sentLogRequest{peerID, partEndIndex, now.Add(maxLogPartTimeout)}
		}
	}
}

// resumeLogCopy follows a new connection to peerID. If that is the source, the requested part may be lost,
// so the retry is due, and the time since the last part is no transfer time.
func (r *Rejoiner) resumeLogCopy(peerID ledger.NodeID) {
	if peerID == r.logCopy.sourceID {
		r.logCopy.waitingSince, r.logCopy.retryAt = r.node.now, r.node.now
	}
}

// requestLogEntries asks for the entries after afterIndex or, if that is higher, the commit index.
func (r *Rejoiner) requestLogEntries(peerID ledger.NodeID, afterIndex cluster.LogIndex) {
	if n := r.node; peerID != n.options.NodeID {
		request := LogRequest{MinEnd: r.disk.metadata.MinVoteLogPosition, AfterIndex: max(afterIndex, n.state.CommitIndex)}
		n.options.Network.Send(peerID, cluster.ControlStream, request.encode())
	}
}

// HandleLogEntries appends a peer's entries, and asks for the next ones.
func (r *Rejoiner) HandleLogEntries(peerID ledger.NodeID, entries LogEntries) {
	n, part := r.node, entries.part
	if n.DrainReady(); n.raft == nil || n.state.LeaderID != 0 || !r.disk.isBelowMinVotePosition() || entries.logEnd.Compare(r.disk.lastPosition) <= 0 {
		return
	}
	if part.Commit == nil {
		return // The peer's build sends no commit index.
	}
	partEnd := getEndPosition(part.Entries)
	// A leader of a term before the source's may lack entries up to part.Commit, which Raft would acknowledge to it.
	term := max(n.state.Term, entries.logEnd.Term, ledger.Term(part.GetTerm()))
	if overlapIndex := min(partEnd.Index, r.disk.lastPosition.Index); uint64(overlapIndex) > part.GetIndex() {
		if r.disk.writer.syncedPosition != r.disk.lastPosition {
			return // The WAL does not show the overlap yet. The request is repeated.
		}
		ownTerm, err := n.options.Log.Term(uint64(overlapIndex))
		if err == nil && ownTerm != part.Entries[uint64(overlapIndex)-part.GetIndex()-1].GetTerm() {
			// The leader of this term may rely on an acknowledgement of the entries that are replaced.
			term++
		}
	}
	r.stepLocalAppend(term, &raftpb.Message{LogTerm: part.LogTerm, Index: part.Index, Entries: part.Entries, Commit: part.Commit})
	n.DrainReady()
	// If part does not continue this log, neither does a later one.
	storedTerm, err := n.options.Log.Term(uint64(partEnd.Index))
	if r.disk.isBelowMinVotePosition() && (r.disk.lastPosition == partEnd || err == nil && ledger.Term(storedTerm) == partEnd.Term) {
		r.continueLogCopy(peerID, partEnd.Index)
	}
}

// stepLocalAppend passes message to Raft as an append of term that no leader sent. The answer is never sent.
func (r *Rejoiner) stepLocalAppend(term ledger.Term, message *raftpb.Message) {
	n := r.node
	message.Type, message.From, message.To, message.Term = raftpb.MsgApp.Enum(), new(uint64(placeholderVoterID)), new(uint64(n.options.NodeID)), new(uint64(term))
	_ = n.raft.Step(message)
	_ = n.raft.ForgetLeader()
	n.refreshState()
}

// getKnownVoterIDs returns the voters before and after the last known change.
func (r *Rejoiner) getKnownVoterIDs() []ledger.NodeID {
	if sets := r.disk.metadata.KnownMembership.GetVoterSets(); len(sets) > 0 {
		return sets[len(sets)-1]
	}
	return r.node.membership.GetVoterIDs()
}
