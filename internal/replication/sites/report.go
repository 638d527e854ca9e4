package sites

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// maxRoundTrip bounds a reported round trip, so that sums of them cannot overflow.
const maxRoundTrip = time.Minute

// Report is what a member tells its leader about its place in the network.
type Report struct {
	cluster.Placement
	// RoundTrips omits the members that are unreachable, or to which the round trip is unknown.
	RoundTrips []RoundTrip
}

// RoundTrip describes the link to a peer. Current includes its queues, and Minimum is slow to follow an increase.
type RoundTrip struct {
	PeerID           ledger.NodeID
	Minimum, Current time.Duration
}

// getRoundTrip returns the zero RoundTrip if it is unknown.
func (r Report) getRoundTrip(peerID ledger.NodeID) RoundTrip {
	for _, roundTrip := range r.RoundTrips {
		if roundTrip.PeerID == peerID {
			return roundTrip
		}
	}
	return RoundTrip{}
}

// Encode returns a non-empty encoding.
func (r Report) Encode() []byte {
	buffer := codec.AppendUvarint(append(codec.AppendBytes(nil, r.Site), r.LeaderPriority), len(r.RoundTrips))
	for _, roundTrip := range r.RoundTrips {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, roundTrip.PeerID), roundTrip.Minimum), roundTrip.Current)
	}
	return buffer
}

// DecodeReport ignores the bytes that a later release appends. Any goroutine may call it.
func DecodeReport(encoding []byte) (Report, error) {
	const minRoundTripBytes = 3
	decoder := codec.NewDecoder(encoding)
	report := Report{Placement: cluster.Placement{Site: string(decoder.ReadBytes()), LeaderPriority: decoder.ReadUint8()}}
	readDuration := func() time.Duration { return time.Duration(min(decoder.ReadUvarint(), uint64(maxRoundTrip))) }
	for range decoder.ReadCount(minRoundTripBytes) {
		report.RoundTrips = append(report.RoundTrips, RoundTrip{ledger.NodeID(decoder.ReadUvarint()), readDuration(), readDuration()})
	}
	decoder.ReadRemainder()
	err := decoder.Finish()
	if err == nil {
		err = cluster.ValidateSite(report.Site)
	}
	if err != nil {
		return Report{}, fmt.Errorf("decode site report: %w", err)
	}
	return report, nil
}
