package consensus

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A leader sends an append for a follower in another site to a relay in that site, without its entries. The relay
// inserts them from its own log, and passes the append on.
//
// Invariant: the follower steps exactly the envelope that the leader built. The leader's checksum covers the entries,
// so a relay whose log is old, divergent or damaged passes on nothing. The incarnations are the leader's, and the
// follower answers the leader itself, so a relay acknowledges nothing for another node. A relay is only a network.

const (
	// maxRelayReadCount bounds the orders that wait for the relay's disk. Further ones are lost.
	maxRelayReadCount = maxInflightMessages
	// maxRelayedEntryCount exceeds what an append of maxAppendBytes can hold.
	maxRelayedEntryCount = maxAppendBytes
)

// RelayOrder asks a follower to pass an append to recipientID.
type RelayOrder struct {
	recipientID ledger.NodeID
	// The append has the entries after previousIndex through lastIndex, which may be none.
	previousIndex, lastIndex cluster.LogIndex
	checksum                 uint64
	// envelope is the body of the append without its entries.
	envelope []byte
}

func newRelayOrder(envelope Envelope) RelayOrder {
	message := envelope.message
	entries, previousIndex := message.Entries, cluster.LogIndex(message.GetIndex())
	message.Entries = nil
	head, _ := envelope.encode()
	message.Entries = entries
	return RelayOrder{ledger.NodeID(message.GetTo()), previousIndex, previousIndex + cluster.LogIndex(len(entries)), computeEntriesChecksum(entries), head[1:]}
}

func computeEntriesChecksum(entries []*raftpb.Entry) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, entry := range entries {
		var field [8]byte
		for _, value := range [...]uint64{entry.GetTerm(), entry.GetIndex(), uint64(entry.GetType()), uint64(len(entry.Data))} {
			binary.LittleEndian.PutUint64(field[:], value)
			_, _ = digest.Write(field[:])
		}
		_, _ = digest.Write(entry.Data)
	}
	return digest.Sum64()
}

func (o RelayOrder) encode() []byte {
	const maxHeaderBytes = 40
	buffer := append(make([]byte, 0, maxHeaderBytes+len(o.envelope)), byte(cluster.RelayOrderMessage))
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, o.recipientID), o.previousIndex), o.lastIndex-o.previousIndex)
	return append(binary.LittleEndian.AppendUint64(buffer, o.checksum), o.envelope...)
}

// DecodeRelayOrder decodes the body of a message. Any goroutine may call it. The result aliases body.
func DecodeRelayOrder(body []byte) (RelayOrder, error) {
	decoder := codec.NewDecoder(body)
	order := RelayOrder{recipientID: ledger.NodeID(decoder.ReadUvarint()), previousIndex: cluster.LogIndex(decoder.ReadUvarint())}
	entryCount := decoder.ReadUvarint()
	if entryCount > maxRelayedEntryCount || order.previousIndex > math.MaxInt64 {
		decoder.Fail("previous_index=%d entry_count=%d, expected at most %d entries", order.previousIndex, entryCount, maxRelayedEntryCount)
	}
	order.lastIndex, order.checksum, order.envelope = order.previousIndex+cluster.LogIndex(entryCount), decoder.ReadUint64(), decoder.ReadRemainder()
	if err := decoder.Finish(); err != nil {
		return RelayOrder{}, fmt.Errorf("decode relay order: %w", err)
	}
	return order, nil
}

// DecodeRelayedAppend decodes the body of a message, whose envelope is that of leaderID. Any goroutine may call it.
func DecodeRelayedAppend(body []byte) (leaderID ledger.NodeID, envelope *Envelope, err error) {
	decoder := codec.NewDecoder(body)
	leaderID, body = ledger.NodeID(decoder.ReadUvarint()), decoder.ReadRemainder()
	if err = decoder.Finish(); err == nil {
		envelope, err = DecodeEnvelope(body)
	}
	if err == nil && envelope.message.GetType() != raftpb.MsgApp {
		err = fmt.Errorf("type is %v, expected %v", envelope.message.GetType(), raftpb.MsgApp)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("decode relayed append: %w", err)
	}
	return leaderID, envelope, nil
}

// relay executes the orders of leaders.
type relay struct {
	// unwritten holds the end of the log until the WAL has it.
	unwritten []*raftpb.Entry
	// readCount is the number of orders on the Backlog stage, which later ones must not overtake.
	readCount int
}

// recordAppend keeps the entries of a submitted write, so that passing them on does not wait for this node's sync.
func (r *relay) recordAppend(entries []*raftpb.Entry) {
	for count := len(r.unwritten); count > 0 && r.unwritten[count-1].GetIndex() >= entries[0].GetIndex(); count-- {
		r.unwritten = r.unwritten[:count-1]
	}
	r.unwritten = append(r.unwritten, entries...)
}

// dropWrittenEntries follows a write that ends at index.
func (r *relay) dropWrittenEntries(index cluster.LogIndex) {
	r.unwritten = slices.DeleteFunc(r.unwritten, func(entry *raftpb.Entry) bool { return cluster.LogIndex(entry.GetIndex()) <= index })
}

// HandleRelayOrder passes an append of leaderID on, if this node has its entries. Otherwise the append is lost.
func (n *Node) HandleRelayOrder(leaderID ledger.NodeID, order RelayOrder) {
	if order.lastIndex > n.disk.lastPosition.Index {
		// The entries may have arrived in this round.
		n.DrainReady()
	}
	r, log, network := &n.relay, n.options.Log, n.options.Network
	// The WAL supplies the entries in [low, high), and unwritten the rest.
	low, high := uint64(order.previousIndex)+1, uint64(order.lastIndex)+1
	var suffix []*raftpb.Entry
	for _, entry := range r.unwritten {
		if index := entry.GetIndex(); index >= low && index <= uint64(order.lastIndex) {
			suffix, high = append(suffix, entry), min(high, index)
		}
	}
	passAppend := func() {
		var entries []*raftpb.Entry
		if low < high {
			// The leader falls back if this read fails, and the scrub finds any damage.
			entries, _ = log.ReadAvailableEntries(low, high, 2*maxAppendBytes)
		}
		if entries = append(entries, suffix...); computeEntriesChecksum(entries) == order.checksum {
			sendMessages(network, []outboundMessage{order.buildAppend(leaderID, entries)})
		}
	}
	if r.readCount == 0 && (low == high || !log.IsEvicted(cluster.LogIndex(low))) {
		passAppend()
	} else if r.readCount < maxRelayReadCount {
		r.readCount++
		n.options.Scheduler.Schedule(stage.Backlog, func() stage.Event {
			passAppend()
			return stage.NewEvent(func() { r.readCount-- })
		})
	}
}

// buildAppend needs no decoding, since Protocol Buffers allows the entries after the other fields.
func (o RelayOrder) buildAppend(leaderID ledger.NodeID, entries []*raftpb.Entry) outboundMessage {
	message := outboundMessage{peerID: o.recipientID, streamType: cluster.DataStream}
	message.payload = append(codec.AppendUvarint([]byte{byte(cluster.RelayedAppendMessage)}, leaderID), o.envelope...)
	for _, entry := range entries {
		message.payload, message.tail = appendEntryHead(append(message.payload, message.tail...), entry), entry.Data
	}
	return message
}
