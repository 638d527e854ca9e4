package detector

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// MessageType distinguishes the messages between detectors.
type MessageType uint8

// The message types.
const (
	// KeepAlive shows that its sender runs in Term.
	KeepAlive MessageType = iota + 1
	// RouteQuery asks for a RouteAnswer. It names the leader of Term that its sender follows, if there is one.
	// With Term 0, a leader too answers on the control stream.
	RouteQuery
	// RouteAnswer names the leader of Term to which its sender can relay requests, if there is one.
	RouteAnswer
	// Ping asks for a Pong. Only release 0.2.0 sends it, to measure its round trip. Its Term is a sequence number.
	Ping
	// Pong repeats the Term of a Ping.
	Pong
	// LatencyQuery asks for a LatencyAnswer. SlowLatencyQuery also says that its sender is slow. Releases up to 0.3.0 ignore all three.
	LatencyQuery
	SlowLatencyQuery
	// LatencyAnswer has the mean time of its sender's small writes in Term, in nanoseconds, or 0 if it serves too few, plus lateLoopBit.
	LatencyAnswer
)

// Message is what one detector sends to another.
type Message struct {
	Type     MessageType
	Term     ledger.Term
	LeaderID ledger.NodeID
}

// Encode returns the message with its kind.
func (m Message) Encode() []byte {
	return codec.AppendUvarint(codec.AppendUvarint([]byte{byte(cluster.DetectorMessage), byte(m.Type)}, m.Term), m.LeaderID)
}

// DecodeMessage decodes the body of a message. Any goroutine may call it.
func DecodeMessage(body []byte) (Message, error) {
	decoder := codec.NewDecoder(body)
	message := Message{Type: MessageType(decoder.ReadUint8()), Term: ledger.Term(decoder.ReadUvarint()), LeaderID: ledger.NodeID(decoder.ReadUvarint())}
	if err := decoder.Finish(); err != nil {
		return Message{}, fmt.Errorf("decode failure detector message: %w", err)
	}
	return message, nil
}

// HandleMessage ignores an unknown type, and a sender that is not a member.
func (d *Detector) HandleMessage(peerID ledger.NodeID, message Message) {
	member := d.findPeer(peerID)
	if member == nil {
		return
	}
	switch message.Type {
	case KeepAlive:
		d.handleKeepAlive(member, message.Term)
	case RouteQuery:
		if message.LeaderID == 0 && message.Term == d.term {
			d.leader.shareSuspicion(d.round.now)
		}
		d.sendMessage(peerID, selectProbeStream(d.isLeading() && message.Term != 0), d.router.getAnswer().Encode())
	case RouteAnswer:
		member.probe = pathProbe{answer: message}
	case Ping:
		d.sendMessage(peerID, cluster.ControlStream, Message{Type: Pong, Term: message.Term}.Encode())
	case Pong:
	case LatencyQuery, SlowLatencyQuery:
		d.handleLatencyQuery(member, message.Type == SlowLatencyQuery)
	case LatencyAnswer:
		d.handleLatencyAnswer(member, uint64(message.Term))
	}
}
