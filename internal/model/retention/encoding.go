package retention

import (
	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minPolicyBytes = 6
	minBucketBytes = 4 + len(ledger.StateDigest{})
	minCutBytes    = 5
)

// AppendEncoding appends s, which may be nil.
func (s *State) AppendEncoding(buffer []byte) []byte {
	if buffer = codec.AppendBool(buffer, s != nil); s == nil {
		return buffer
	}
	buffer = codec.AppendUvarint(transaction.AppendID(transaction.AppendID(buffer, s.PoliciesID), s.changeID), len(s.Policies))
	for _, policy := range s.Policies {
		buffer = codec.AppendBool(codec.AppendUvarint(codec.AppendBytes(buffer, policy.Prefix), policy.Seconds), policy.HasBacklog)
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, policy.Since), policy.SinceTime), len(policy.buckets))
		for _, stored := range policy.buckets {
			buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, stored.lastVersion), stored.firstTime), stored.latestTime)
			buffer = append(codec.AppendUvarint(buffer, stored.keyCount), stored.digest[:]...)
		}
	}
	buffer = codec.AppendUvarint(append(codec.AppendUvarint(buffer, s.CutsVersion), s.cutsHash[:]...), len(s.Cuts))
	for _, cut := range s.Cuts {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendBytes(buffer, cut.Prefix), cut.Since), cut.Through)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, cut.Dropped), cut.DropTime)
	}
	return buffer
}

// ReadState reads what AppendEncoding wrote. The result does not alias the input.
func ReadState(decoder *codec.Decoder) *State {
	if !decoder.ReadBool() {
		return nil
	}
	readVersion := func() ledger.Version { return ledger.Version(decoder.ReadUvarint()) }
	readTime := func() ledger.Timestamp { return ledger.Timestamp(decoder.ReadUvarint()) }
	s := &State{PoliciesID: transaction.ReadID(decoder), changeID: transaction.ReadID(decoder)}
	for range decoder.ReadCount(minPolicyBytes) {
		policy := Policy{
			RetentionPolicy: ledger.RetentionPolicy{Prefix: string(decoder.ReadBytes()), Seconds: int64(decoder.ReadUvarint()), HasBacklog: decoder.ReadBool()},
			Since:           readVersion(), SinceTime: readTime(),
		}
		for range decoder.ReadCount(minBucketBytes) {
			stored := bucket{lastVersion: readVersion(), firstTime: readTime(), latestTime: readTime(), keyCount: decoder.ReadUvarint()}
			copy(stored.digest[:], decoder.ReadFixed(len(stored.digest)))
			policy.buckets = append(policy.buckets, stored)
		}
		s.Policies = append(s.Policies, policy)
	}
	if err := ledger.ValidateRetention(s.GetSettings().Policies); err != nil {
		decoder.Fail("%v", err)
	}
	s.CutsVersion = readVersion()
	copy(s.cutsHash[:], decoder.ReadFixed(len(s.cutsHash)))
	for range decoder.ReadCount(minCutBytes) {
		s.Cuts = append(s.Cuts, ledger.Cut{Prefix: string(decoder.ReadBytes()), Since: readVersion(), Through: readVersion(), Dropped: readVersion(), DropTime: readTime()})
	}
	return s
}
