package rejoin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

var sampleMetadata = Metadata{Disk: DiskIntact, WriterID: 1 << 63, Certified: 3, MinVoteLogPosition: cluster.LogPosition{Term: 7, Index: 300}, MinVoteCoversLoss: true, Incarnations: Incarnations{1: 4, 5: 200}}

func FuzzDecodeMetadata(f *testing.F) {
	codectest.FuzzDecoder(f, sampleMetadata, func(metadata Metadata) []byte { return metadata.Encode() }, DecodeMetadata)
}

func FuzzDecodeProbe(f *testing.F) {
	codectest.FuzzDecoder(f, Probe{Nonce: 1 << 63, Incarnation: 2, RecipientIncarnation: 3}, func(probe Probe) []byte { return probe.Encode()[1:] }, DecodeProbe)
}

func FuzzDecodeReport(f *testing.F) {
	sample := Report{Nonce: 1 << 63, Recovering: true, StartID: 77, Term: 9, LogEnd: cluster.LogPosition{Term: 6, Index: 250}, Metadata: sampleMetadata}
	codectest.FuzzDecoder(f, sample, func(report Report) []byte { return report.Encode()[1:] }, DecodeReport)
}

func TestDecodeMetadataRefusesNewerFormat(t *testing.T) {
	encoding := sampleMetadata.Encode()
	encoding[0]++
	_, err := DecodeMetadata(encoding)
	require.ErrorContains(t, err, "format version is 2")
}
