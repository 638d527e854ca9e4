package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// Envelope is a Raft message and what travels with it.
type Envelope struct {
	// incarnations is the encoding of the sender's rejoin.Incarnations at the
	// moment Raft produced the message, not when it was sent: an answer to a
	// node's earlier incarnation must not reach its later one.
	incarnations []byte
	hints        hints
	message      *raftpb.Message
	// clockReading is 0 if absent.
	clockReading ledger.Timestamp
}

// hints affect timing and retention, never safety.
type hints struct {
	appliedIndex      cluster.LogIndex
	applyLatency      time.Duration
	grantedCPUPercent int
	// The remaining hints are meaningful from a leader.
	replicatedIndex   cluster.LogIndex
	heartbeatInterval time.Duration
	commitLatency     time.Duration
	successorID       ledger.NodeID
}

func (e *Envelope) encode() []byte {
	const maxHeaderBytes = 64
	options := proto.MarshalOptions{UseCachedSize: true}
	buffer := make([]byte, 0, maxHeaderBytes+len(e.incarnations)+proto.Size(e.message))
	buffer = codec.AppendBytes(append(buffer, byte(cluster.RaftMessage)), e.incarnations)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.hints.appliedIndex), e.hints.replicatedIndex)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.hints.heartbeatInterval), e.hints.commitLatency)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.hints.applyLatency), e.hints.successorID)
	buffer = codec.AppendUvarint(buffer, e.hints.grantedCPUPercent)
	buffer, err := options.MarshalAppend(buffer, e.message)
	if err != nil {
		panic(fmt.Errorf("encode Raft message of type %v: %w", e.message.GetType(), err))
	}
	return appendClockReading(buffer, e.clockReading)
}

// DecodeEnvelope decodes the body of a message. Any goroutine may call it.
func DecodeEnvelope(body []byte) (*Envelope, error) {
	decoder := codec.NewDecoder(body)
	envelope := &Envelope{
		incarnations: decoder.ReadBytes(),
		hints: hints{
			appliedIndex:      cluster.LogIndex(decoder.ReadUvarint()),
			replicatedIndex:   cluster.LogIndex(decoder.ReadUvarint()),
			heartbeatInterval: time.Duration(decoder.ReadUvarint()),
			commitLatency:     time.Duration(decoder.ReadUvarint()),
			applyLatency:      time.Duration(decoder.ReadUvarint()),
			successorID:       ledger.NodeID(decoder.ReadUvarint()),
			grantedCPUPercent: int(decoder.ReadUvarint()),
		},
		message: &raftpb.Message{},
	}
	encoding := decoder.ReadRemainder()
	err := decoder.Finish()
	if err == nil {
		err = proto.Unmarshal(encoding, envelope.message)
	}
	if err != nil {
		return nil, fmt.Errorf("decode Raft envelope: %w", err)
	}
	envelope.clockReading = findClockReading(envelope.message)
	return envelope, nil
}

// GetMessage returns the Raft message.
func (e *Envelope) GetMessage() *raftpb.Message {
	return e.message
}

func (e *Envelope) decodeIncarnations() (rejoin.Incarnations, error) {
	decoder := codec.NewDecoder(e.incarnations)
	incarnations := rejoin.ReadIncarnations(&decoder)
	return incarnations, decoder.Finish()
}
