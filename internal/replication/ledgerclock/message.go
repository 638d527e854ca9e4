package ledgerclock

import (
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Message is the request of a round, or the answer to one.
type Message struct {
	Round    RoundNumber
	IsAnswer bool
	// WallTime is the clock of the node that answers.
	WallTime ledger.Timestamp
}

// Encode returns the message, which only a peer that supports cluster version 3 decodes.
func (m Message) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(cluster.ClockMessage)}, m.Round)
	return codec.AppendUvarint(codec.AppendBool(buffer, m.IsAnswer), m.WallTime)
}

// DecodeMessage decodes the body of a message.
func DecodeMessage(body []byte) (Message, error) {
	decoder := codec.NewDecoder(body)
	number, isAnswer, wallTime := decoder.ReadUvarint(), decoder.ReadBool(), decoder.ReadUvarint()
	if number > math.MaxUint32 || wallTime > uint64(unbounded/2) {
		decoder.Fail("round=%d or wall_time=%d is out of range", number, wallTime)
	}
	if err := decoder.Finish(); err != nil {
		return Message{}, fmt.Errorf("decode clock message: %w", err)
	}
	return Message{RoundNumber(number), isAnswer, ledger.Timestamp(wallTime)}, nil
}
