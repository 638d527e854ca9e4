package rejoin

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Probe asks a peer for a Report.
type Probe struct {
	// Nonce is fresh for each round of each recovery query, so a delayed report never counts.
	Nonce uint64
	// Incarnation is the number to register, or 0 in the first phase.
	Incarnation Incarnation
	// RecipientIncarnation is the highest that the sender knows of the
	// recipient. The recovery query discards the report of an earlier one.
	RecipientIncarnation Incarnation
}

// Encode returns the message.
func (p Probe) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(cluster.ProbeMessage)}, p.Nonce)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, p.Incarnation), p.RecipientIncarnation)
}

// DecodeProbe decodes the body of a message.
func DecodeProbe(body []byte) (Probe, error) {
	decoder := codec.NewDecoder(body)
	probe := Probe{Nonce: decoder.ReadUvarint(), Incarnation: Incarnation(decoder.ReadUvarint()), RecipientIncarnation: Incarnation(decoder.ReadUvarint())}
	if err := decoder.Finish(); err != nil {
		return Probe{}, fmt.Errorf("decode rejoin probe: %w", err)
	}
	return probe, nil
}

// Report answers a Probe. It is sent only when the registration and everything
// that it reports are durable.
type Report struct {
	Nonce uint64
	// Recovering is set if the sender has not verified its disk either.
	Recovering bool
	// StartID is random for each start of the sender.
	StartID uint64
	Term    ledger.Term
	LogEnd  cluster.LogPosition
	// Metadata is the sender's, with MinVoteLogPosition raised to LogEnd.
	Metadata
}

// IsKnownIncomplete reports whether the sender knows that its disk lost data,
// and has not regained it.
func (r *Report) IsKnownIncomplete() bool {
	return r.Disk != DiskIntact || r.MinVoteCoversLoss && r.LogEnd != r.MinVoteLogPosition
}

// Encode returns the message.
func (r *Report) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(cluster.ReportMessage)}, r.Nonce)
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, r.Recovering), r.StartID)
	return r.appendFields(AppendPosition(codec.AppendUvarint(buffer, r.Term), r.LogEnd))
}

// DecodeReport decodes the body of a message.
func DecodeReport(body []byte) (Report, error) {
	decoder := codec.NewDecoder(body)
	report := Report{
		Nonce:      decoder.ReadUvarint(),
		Recovering: decoder.ReadBool(),
		StartID:    decoder.ReadUvarint(),
		Term:       ledger.Term(decoder.ReadUvarint()),
		LogEnd:     ReadPosition(&decoder),
		Metadata:   readMetadata(&decoder),
	}
	if err := decoder.Finish(); err != nil {
		return Report{}, fmt.Errorf("decode rejoin report: %w", err)
	}
	return report, nil
}
