package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

func requireEnvelopeRoundTrip(t testing.TB, expected *Envelope) {
	actual, err := DecodeEnvelope(slices.Concat(expected.encode())[1:])
	require.NoError(t, err)
	require.Equal(t, expected.incarnations, actual.incarnations)
	require.Equal(t, expected.hints, actual.hints)
	require.True(t, proto.Equal(expected.message, actual.GetMessage()))
}

func FuzzDecodeEnvelope(f *testing.F) {
	sample := &Envelope{
		incarnations: rejoin.Incarnations{1: 2, 3: 4}.AppendEncoding(nil),
		hints:        hints{appliedIndex: 1, replicatedIndex: 2, heartbeatInterval: 3, successorID: 6, report: detector.Report{CommitLatency: 4, Interval: 5, Flags: 7, FalseAlarm: 8}},
		message:      &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(5)), Entries: []*raftpb.Entry{{Data: []byte("batch")}}},
	}
	requireEnvelopeRoundTrip(f, sample)
	f.Add(slices.Concat(sample.encode())[1:])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		envelope, err := DecodeEnvelope(body)
		if err != nil {
			return
		}
		requireEnvelopeRoundTrip(t, envelope)
		if incarnations, err := envelope.decodeIncarnations(); err == nil {
			envelope.incarnations = incarnations.AppendEncoding(nil)
			actual, err := envelope.decodeIncarnations()
			require.NoError(t, err)
			require.Equal(t, incarnations, actual)
		}
	})
}
