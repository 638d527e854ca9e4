package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

func FuzzDecodeRelay(f *testing.F) {
	sample := Relay{OriginID: 2, DestinationID: 300, Message: EncodeCancellation([]uint64{7})}
	codectest.FuzzDecoder(f, sample, func(relay Relay) []byte { return relay.Encode()[1:] }, DecodeRelay)
}

func TestRelayCarriesNoVoteAndNoOtherRelay(t *testing.T) {
	for _, kind := range []cluster.MessageKind{cluster.RaftMessage, cluster.ReportMessage, cluster.SignatureMessage, cluster.RelayMessage} {
		_, err := DecodeRelay(Relay{OriginID: 2, DestinationID: 1, Message: []byte{byte(kind)}}.Encode()[1:])
		require.ErrorContains(t, err, "never relayed")
	}
}
