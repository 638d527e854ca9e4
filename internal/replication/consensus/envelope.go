package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// The header of an envelope is fixed. Additions are Protocol Buffers fields
// that Raft does not know, so a peer of an earlier release ignores them.
const (
	clockField protowire.Number = 1000 + iota
	contactIntervalField
	detectorFlagsField
	falseAlarmField
	incompleteLedgerField
)

const (
	receivedIndexField protowire.Number = 1020 + iota
	siteReportField
	requestedTransferField
	heartbeatTimeField
)

const (
	exclusionsField protowire.Number = 1040 + iota
	peakThroughputField
	requestRateField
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
	// isLedgerIncomplete is the sender's Options.IsLedgerIncomplete.
	isLedgerIncomplete bool
	// siteReport is the encoding of a follower's sites.Report, or empty.
	siteReport []byte
	// exclusions is the encoding of the sender's sites.Exclusions, or empty.
	exclusions []byte
}

// hints affect timing and retention, never safety.
type hints struct {
	appliedIndex cluster.LogIndex
	report       detector.Report
	// receivedIndex is the end of a follower's log, synced or not. Only its response to a heartbeat has it.
	receivedIndex cluster.LogIndex
	// requestBytesPerSecond is a follower's detector.Detector.SampleQueuedRequestRate. Only its response to a heartbeat has it.
	requestBytesPerSecond uint64
	// heartbeatTime is when the leader sent a heartbeat, since the start of its leadership. The response repeats it.
	heartbeatTime time.Duration
	// The remaining hints are meaningful from a leader.
	replicatedIndex   cluster.LogIndex
	heartbeatInterval time.Duration
	successorID       ledger.NodeID
	// isRequestedTransfer is set in a MsgTimeoutNow that follows TransferLeadership.
	isRequestedTransfer bool
	// peakBytesPerSecond is detector.SaturationMonitor.GetProvenThroughput plus 1, or 0 if absent. Only a heartbeat has it.
	peakBytesPerSecond uint64
}

// encode returns the encoding in two parts. tail is the data of the last entry itself, which all followers share.
func (e *Envelope) encode() (head, tail []byte) {
	var last *raftpb.Entry
	if entries := e.message.Entries; len(entries) > 0 && len(entries[len(entries)-1].Data) > 0 {
		last, e.message.Entries = entries[len(entries)-1], entries[:len(entries)-1]
		defer func() { e.message.Entries = entries }()
	}
	const maxHeaderBytes, retiredField = 112, 0
	options := proto.MarshalOptions{UseCachedSize: true}
	buffer := make([]byte, 0, maxHeaderBytes+len(e.incarnations)+proto.Size(e.message))
	buffer = codec.AppendBytes(append(buffer, byte(cluster.RaftMessage)), e.incarnations)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.hints.appliedIndex), e.hints.replicatedIndex)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.hints.heartbeatInterval), e.hints.report.CommitLatency)
	buffer = append(codec.AppendUvarint(append(buffer, retiredField), e.hints.successorID), retiredField)
	buffer, err := options.MarshalAppend(buffer, e.message)
	if err != nil {
		panic(fmt.Errorf("encode Raft message of type %v: %w", e.message.GetType(), err))
	}
	buffer = appendExtension(buffer, clockField, uint64(e.clockReading))
	buffer = appendExtension(buffer, contactIntervalField, uint64(e.hints.report.Interval))
	buffer = appendExtension(buffer, falseAlarmField, uint64(e.hints.report.FalseAlarm))
	buffer = appendExtension(buffer, detectorFlagsField, uint64(e.hints.report.Flags))
	if e.isLedgerIncomplete {
		buffer = appendExtension(buffer, incompleteLedgerField, 1)
	}
	buffer = appendExtension(buffer, receivedIndexField, uint64(e.hints.receivedIndex))
	buffer = appendExtension(buffer, heartbeatTimeField, uint64(e.hints.heartbeatTime.Microseconds()))
	if e.hints.isRequestedTransfer {
		buffer = appendExtension(buffer, requestedTransferField, 1)
	}
	if len(e.siteReport) > 0 {
		buffer = append(appendBytesHead(buffer, siteReportField, len(e.siteReport)), e.siteReport...)
	}
	buffer = appendExtension(buffer, peakThroughputField, e.hints.peakBytesPerSecond)
	buffer = appendExtension(buffer, requestRateField, e.hints.requestBytesPerSecond)
	if len(e.exclusions) > 0 {
		buffer = append(appendBytesHead(buffer, exclusionsField, len(e.exclusions)), e.exclusions...)
	}
	if last == nil {
		return buffer, nil
	}
	return appendEntryHead(buffer, last), last.Data
}

func appendExtension(encodedMessage []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return encodedMessage
	}
	return protowire.AppendVarint(protowire.AppendTag(encodedMessage, field, protowire.VarintType), value)
}

// DecodeEnvelope decodes the body of a message. Any goroutine may call it. The result aliases body.
func DecodeEnvelope(body []byte) (*Envelope, error) {
	decoder := codec.NewDecoder(body)
	envelope := &Envelope{
		incarnations: decoder.ReadBytes(),
		hints: hints{
			appliedIndex:      cluster.LogIndex(decoder.ReadUvarint()),
			replicatedIndex:   cluster.LogIndex(decoder.ReadUvarint()),
			heartbeatInterval: time.Duration(decoder.ReadUvarint()),
			report:            detector.Report{CommitLatency: time.Duration(decoder.ReadUvarint())},
		},
		message: &raftpb.Message{},
	}
	// The successor is between the two retired fields.
	_, envelope.hints.successorID, _ = decoder.ReadUvarint(), ledger.NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()
	encoding := decoder.ReadRemainder()
	err := decoder.Finish()
	if err == nil {
		err = unmarshalMessage(encoding, envelope.message)
	}
	if err != nil {
		return nil, fmt.Errorf("decode Raft envelope: %w", err)
	}
	fields := envelope.message.ProtoReflect()
	envelope.readExtensions(fields.GetUnknown())
	fields.SetUnknown(nil)
	return envelope, nil
}

// readExtensions takes fields that proto.Unmarshal has checked.
func (e *Envelope) readExtensions(fields []byte) {
	for len(fields) > 0 {
		field, wireType, tagBytes := protowire.ConsumeTag(fields)
		fields = fields[tagBytes:]
		if value, _ := protowire.ConsumeVarint(fields); wireType == protowire.VarintType {
			switch field {
			case clockField:
				e.clockReading = ledger.Timestamp(value)
			case contactIntervalField:
				e.hints.report.Interval = time.Duration(value)
			case incompleteLedgerField:
				e.isLedgerIncomplete = value != 0
			case falseAlarmField:
				e.hints.report.FalseAlarm = time.Duration(value)
			case detectorFlagsField:
				e.hints.report.Flags = detector.Flags(value)
			case requestedTransferField:
				e.hints.isRequestedTransfer = value != 0
			case heartbeatTimeField:
				e.hints.heartbeatTime = time.Duration(value) * time.Microsecond
			case requestRateField:
				e.hints.requestBytesPerSecond = value
			case peakThroughputField:
				e.hints.peakBytesPerSecond = value
			case receivedIndexField:
				e.hints.receivedIndex = cluster.LogIndex(value)
			}
		} else if field == siteReportField && wireType == protowire.BytesType {
			e.siteReport, _ = protowire.ConsumeBytes(fields)
		} else if field == exclusionsField && wireType == protowire.BytesType {
			e.exclusions, _ = protowire.ConsumeBytes(fields)
		}
		fields = fields[protowire.ConsumeFieldValue(field, wireType, fields):]
	}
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
