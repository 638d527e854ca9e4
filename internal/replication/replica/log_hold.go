package replica

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Files take more bytes per transaction than the log, so a link that carries the log may never let a copy of files end.
// While the disk has space, the WAL therefore exceeds its retention in two cases. It keeps the recent entries for a member
// that is down. And a member that is catching up holds it after the index that it will reach, and takes the rest from the log.
// That hold ends when the member is current, disconnects or stops gaining. Neither case affects anything but the WAL's size.
const (
	// logHoldDuration outlasts several renewals by a catch-up or by advanceLogHold.
	logHoldDuration      = time.Minute
	logHoldCheckInterval = 10 * time.Second
)

type logHold struct {
	index     cluster.LogIndex
	expiresAt time.Time
}

type logHoldState struct {
	// holds are those of the peers.
	holds map[ledger.NodeID]logHold
	// recentFlushes holds the flush points of the last WALRetentionDuration, oldest first, after one earlier index.
	recentFlushes []logHold
	// isReleased is unset while this node may have a hold, which a catch-up before Open may have taken.
	isReleased bool
	// lagCount is this node's lag at the last check, or 0.
	lagCount cluster.LogIndex
	checkAt  time.Time
}

// SendLogHold asks the connected peers to keep their WAL after index, or releases the hold if that is 0.
// It reports whether all of them know the request. Any goroutine may call it, also while no replica is open.
func SendLogHold(network consensus.Network, getPeerBuild func(ledger.NodeID) cluster.Build, peerIDs []ledger.NodeID, index cluster.LogIndex) (isKnown bool) {
	isKnown = true
	for _, peerID := range peerIDs {
		if version := getPeerBuild(peerID).MaxClusterVersion; version >= ledger.ClusterVersion3 {
			network.Send(peerID, cluster.ControlStream, codec.AppendUvarint([]byte{byte(cluster.LogHoldMessage)}, index))
		} else if version != 0 {
			isKnown = false
		}
	}
	return isKnown
}

func (r *Replica) decodeLogHold(peerID ledger.NodeID, body []byte) (stage.Event, error) {
	decoder := codec.NewDecoder(body)
	index := cluster.LogIndex(decoder.ReadUvarint())
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode log hold: %w", err)
	}
	return stage.NewEvent(func() {
		if r.logHolds.holds == nil {
			r.logHolds.holds = map[ledger.NodeID]logHold{}
		}
		r.logHolds.holds[peerID] = logHold{index: index, expiresAt: r.now.Add(logHoldDuration)}
	}), nil
}

// updateHeldIndex follows the flush at flushIndex. It returns the index after which the WAL may exceed its retention, or 0.
func (r *Replica) updateHeldIndex(flushIndex cluster.LogIndex) (heldIndex cluster.LogIndex) {
	if duration := r.options.WALRetentionDuration; duration > 0 {
		flushes := r.logHolds.recentFlushes
		if flushes == nil {
			// The age of the entries before Open is unknown.
			flushes = []logHold{{index: cluster.GenesisPosition.Index}}
		}
		flushes = append(flushes, logHold{index: flushIndex, expiresAt: r.now.Add(duration)})
		for r.now.After(flushes[1].expiresAt) {
			flushes = flushes[1:]
		}
		r.logHolds.recentFlushes, heldIndex = flushes, flushes[0].index
	}
	for peerID, hold := range r.logHolds.holds {
		if hold.index == 0 || r.now.After(hold.expiresAt) {
			delete(r.logHolds.holds, peerID)
		} else if r.detector.IsConnected(peerID) && (heldIndex == 0 || hold.index < heldIndex) {
			heldIndex = hold.index
		}
	}
	return heldIndex
}

// GetHeldLogBytes returns about what ReleaseHeldLog would free. Any goroutine may call it until Close.
func (r *Replica) GetHeldLogBytes() uint64 {
	return uint64(r.log.GetHeldBytes(r.options.WALRetentionBytes))
}

// ReleaseHeldLog cuts the WAL to its retention without waiting for a flush point. Any goroutine may call it until Close.
func (r *Replica) ReleaseHeldLog() error {
	return r.log.ReleaseHeldSegments(r.options.WALRetentionBytes)
}

// ReleaseClosedLog is ReleaseHeldLog while no Replica or Responder is open.
func ReleaseClosedLog(options Options) error {
	return wal.ReleaseClosedLog(options.getWALOptions(), options.WALRetentionBytes)
}

// advanceLogHold holds the peers' WAL while this node lags and gains.
func (r *Replica) advanceLogHold() {
	if r.observed.LeaderID == 0 {
		return
	}
	switch state, lagCount := &r.logHolds, r.consensus.CountLaggingEntries(); {
	case lagCount == 0:
		if state.lagCount = 0; !state.isReleased {
			r.sendLogHold(0)
		}
	case !r.now.Before(state.checkAt):
		if lagCount < state.lagCount {
			r.sendLogHold(r.applied.Log.Index)
		}
		state.lagCount, state.checkAt = lagCount, r.now.Add(logHoldCheckInterval)
	}
}

func (r *Replica) sendLogHold(index cluster.LogIndex) {
	var peerIDs []ledger.NodeID
	for _, member := range r.verifier.GetMembership().Nodes {
		if member.ID != r.nodeID {
			peerIDs = append(peerIDs, member.ID)
		}
	}
	r.logHolds.isReleased = index == 0
	SendLogHold(r.options.Network, r.options.GetPeerBuild, peerIDs, index)
}
