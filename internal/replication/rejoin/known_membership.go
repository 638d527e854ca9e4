package rejoin

import (
	"bytes"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// KnownMembership is the newest membership whose handover a node has seen in any log,
// committed or not. The zero value stands for the members of the genesis record.
//
// A handover is proposed only for a committed membership record, so known memberships form
// one sequence, and a node may adopt a newer one from anybody.
type KnownMembership struct {
	Current *ledger.Membership
	// Previous is set until the voters of Current have committed a checkpoint.
	// Until then a node may still be elected by the voters of Previous.
	Previous *ledger.Membership
}

// IsNewerThan reports whether r follows other.
func (r KnownMembership) IsNewerThan(other KnownMembership) bool {
	switch {
	case r.Current == nil || other.Current == nil:
		return r.Current != nil
	case r.Current.Version != other.Current.Version:
		return r.Current.Version > other.Current.Version
	}
	return r.Previous == nil && other.Previous != nil
}

// Equal compares every field of both memberships.
func (r KnownMembership) Equal(other KnownMembership) bool {
	return bytes.Equal(r.AppendEncoding(nil), other.AppendEncoding(nil))
}

// IsRetired reports whether id was removed and no quorum needs it any more.
func (r KnownMembership) IsRetired(id ledger.NodeID) bool {
	return r.Current != nil && r.Current.IsRetired(id) && (r.Previous == nil || r.Previous.IsRetired(id))
}

// GetNodes returns the members of both memberships, in ascending order of ID.
func (r KnownMembership) GetNodes() []ledger.Node {
	switch {
	case r.Current == nil:
		return nil
	case r.Previous != nil && len(r.Previous.Nodes) > len(r.Current.Nodes):
		return r.Previous.Nodes
	}
	return r.Current.Nodes
}

// GetVoterSets returns each set of voters whose majority may elect a leader or
// commit, the smaller one first. It holds every voter of the first in the last.
func (r KnownMembership) GetVoterSets() (sets [][]ledger.NodeID) {
	for _, membership := range []*ledger.Membership{r.Current, r.Previous} {
		if membership != nil {
			sets = append(sets, membership.GetVoterIDs())
		}
	}
	slices.SortFunc(sets, func(left, right []ledger.NodeID) int { return len(left) - len(right) })
	return sets
}

// AppendEncoding appends the known membership.
func (r KnownMembership) AppendEncoding(buffer []byte) []byte {
	for _, membership := range []*ledger.Membership{r.Current, r.Previous} {
		if membership == nil {
			return append(buffer, 0)
		}
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, membership.Version), membership.AppendPayload(nil))
	}
	return buffer
}

// ReadKnownMembership reads what AppendEncoding wrote.
func ReadKnownMembership(decoder *codec.Decoder) (knownMembership KnownMembership) {
	if knownMembership.Current = readMembership(decoder); knownMembership.Current != nil {
		knownMembership.Previous = readMembership(decoder)
	}
	return knownMembership
}

func readMembership(decoder *codec.Decoder) *ledger.Membership {
	version := ledger.Version(decoder.ReadUvarint())
	if version == 0 {
		return nil
	}
	membership, err := ledger.DecodeMembership(version, decoder.ReadBytes())
	if err != nil {
		decoder.Fail("%v", err)
	}
	return membership
}

// Announcement tells a peer what the sender knows of the members and of the commit point.
type Announcement struct {
	KnownMembership KnownMembership
	// Committed is a log position that the sender has applied, or zero.
	Committed cluster.LogPosition
}

// Encode returns the message.
func (a Announcement) Encode() []byte {
	return AppendPosition(a.KnownMembership.AppendEncoding([]byte{byte(cluster.KnownMembershipMessage)}), a.Committed)
}

// DecodeAnnouncement decodes the body of a message.
func DecodeAnnouncement(body []byte) (Announcement, error) {
	decoder := codec.NewDecoder(body)
	announcement := Announcement{KnownMembership: ReadKnownMembership(&decoder), Committed: ReadPosition(&decoder)}
	if err := decoder.Finish(); err != nil {
		return Announcement{}, fmt.Errorf("decode known membership announcement: %w", err)
	}
	return announcement, nil
}
