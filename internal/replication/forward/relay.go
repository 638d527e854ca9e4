package forward

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Relay carries a message between an entry node and the leader through one other member,
// which passes it on unchanged and keeps no state. To both ends that is another network
// path, so the request IDs keep a request exactly-once as they do on the direct one.
type Relay struct {
	OriginID, DestinationID ledger.NodeID
	// Message starts with its kind.
	Message []byte
}

// Encode returns the message. All three nodes must support cluster version 2.
func (r Relay) Encode() []byte {
	const maxHeaderBytes = 21
	buffer := append(make([]byte, 0, maxHeaderBytes+len(r.Message)), byte(cluster.RelayMessage))
	return append(codec.AppendUvarint(codec.AppendUvarint(buffer, r.OriginID), r.DestinationID), r.Message...)
}

// DecodeRelay decodes the body of a message. The result aliases body.
func DecodeRelay(body []byte) (Relay, error) {
	decoder := codec.NewDecoder(body)
	relay := Relay{OriginID: ledger.NodeID(decoder.ReadUvarint()), DestinationID: ledger.NodeID(decoder.ReadUvarint()), Message: decoder.ReadRemainder()}
	if err := decoder.Finish(); err != nil {
		return Relay{}, fmt.Errorf("decode relayed message: %w", err)
	}
	if len(relay.Message) == 0 {
		return Relay{}, errors.New("relayed message is empty")
	}
	// The connection authenticates only the relay, so nothing that counts as a member's vote or promise is relayed.
	switch kind := cluster.MessageKind(relay.Message[0]); kind {
	case cluster.RequestsMessage, cluster.RepliesMessage, cluster.CancelMessage, cluster.ResubmitMessage:
		return relay, nil
	default:
		return Relay{}, fmt.Errorf("relayed message has kind %d, which is never relayed", kind)
	}
}
