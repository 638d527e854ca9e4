package detector

import (
	"testing"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
)

func FuzzDecodeMessage(f *testing.F) {
	codectest.FuzzDecoder(f, Message{Type: RouteAnswer, Term: 300, LeaderID: 2}, func(message Message) []byte { return message.Encode()[1:] }, DecodeMessage)
}
