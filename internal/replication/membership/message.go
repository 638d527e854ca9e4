package membership

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Request carries a Change to the leader of Term. Its sender repeats it until
// it has applied the change or receives a Refusal from its current leader.
type Request struct {
	// CorrelationID is random, and the same in every repetition.
	CorrelationID uint64
	Term          ledger.Term
	Change
}

// Encode returns the message.
func (r *Request) Encode() []byte {
	buffer := codec.AppendUvarint(codec.AppendUvarint([]byte{byte(cluster.ChangeRequestMessage)}, r.CorrelationID), r.Term)
	buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, byte(r.Kind)), r.Node.ID), r.Node.ReplacedID)
	for _, text := range []string{r.Node.PublicKey, r.Node.PeerAddress, r.Node.ClientAddress, r.Principal} {
		buffer = codec.AppendBytes(buffer, text)
	}
	if r.Kind == FinalizeUpgrade {
		buffer = append(buffer, byte(r.ClusterVersion))
	}
	return buffer
}

// DecodeRequest decodes the body of a message.
func DecodeRequest(body []byte) (*Request, error) {
	decoder := codec.NewDecoder(body)
	r := &Request{CorrelationID: decoder.ReadUvarint(), Term: ledger.Term(decoder.ReadUvarint())}
	if r.Kind = ChangeKind(decoder.ReadUint8()); r.Kind < AddMember || r.Kind > FinalizeUpgrade {
		decoder.Fail("unknown change kind %d", r.Kind)
	}
	r.Node.ID, r.Node.ReplacedID = ledger.NodeID(decoder.ReadUvarint()), ledger.NodeID(decoder.ReadUvarint())
	for _, text := range []*string{&r.Node.PublicKey, &r.Node.PeerAddress, &r.Node.ClientAddress, &r.Principal} {
		*text = string(decoder.ReadBytes())
	}
	if r.Kind == FinalizeUpgrade {
		r.ClusterVersion = ledger.ClusterVersion(decoder.ReadUint8())
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode membership request: %w", err)
	}
	return r, nil
}

// Refusal answers a Request that the leader of Term will never execute.
type Refusal struct {
	CorrelationID uint64
	Term          ledger.Term
	Reason        string
	// IsUncertain means that an earlier leader may have begun the same change. Only a finalize step sets it.
	IsUncertain bool
}

// Encode returns the message.
func (r Refusal) Encode() []byte {
	buffer := codec.AppendUvarint([]byte{byte(cluster.ChangeRefusalMessage)}, r.CorrelationID)
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, r.Term), r.Reason)
	if r.IsUncertain {
		// Release 0.2.0 decodes no such field, but it also forwards no request for a version above its own.
		buffer = codec.AppendBool(buffer, true)
	}
	return buffer
}

// DecodeRefusal decodes the body of a message.
func DecodeRefusal(body []byte) (Refusal, error) {
	decoder := codec.NewDecoder(body)
	refusal := Refusal{CorrelationID: decoder.ReadUvarint(), Term: ledger.Term(decoder.ReadUvarint()), Reason: string(decoder.ReadBytes())}
	refusal.IsUncertain = decoder.GetRemainingBytes() > 0 && decoder.ReadBool()
	if err := decoder.Finish(); err != nil {
		return Refusal{}, fmt.Errorf("decode membership refusal: %w", err)
	}
	return refusal, nil
}
