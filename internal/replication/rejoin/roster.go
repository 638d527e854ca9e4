package rejoin

import (
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Roster is the newest membership whose handover a node has seen in any log,
// committed or not. The zero value stands for the members of the genesis record.
//
// A handover is proposed only for a committed membership record, so rosters form
// one sequence, and a node may adopt a newer one from anybody.
type Roster struct {
	Current *ledger.Membership
	// Previous is set until the voters of Current have committed a checkpoint.
	// Until then a node may still be elected by the voters of Previous.
	Previous *ledger.Membership
}

// IsNewerThan reports whether r follows other.
func (r Roster) IsNewerThan(other Roster) bool {
	switch {
	case r.Current == nil || other.Current == nil:
		return r.Current != nil
	case r.Current.Version != other.Current.Version:
		return r.Current.Version > other.Current.Version
	}
	return r.Previous == nil && other.Previous != nil
}

// IsRetired reports whether id was removed and no quorum needs it any more.
func (r Roster) IsRetired(id ledger.NodeID) bool {
	return r.Current != nil && r.Current.IsRetired(id) && (r.Previous == nil || r.Previous.IsRetired(id))
}

// GetNodes returns the members of both memberships, in ascending order of ID.
func (r Roster) GetNodes() []ledger.Node {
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
func (r Roster) GetVoterSets() (sets [][]ledger.NodeID) {
	for _, membership := range []*ledger.Membership{r.Current, r.Previous} {
		if membership != nil {
			sets = append(sets, membership.GetVoterIDs())
		}
	}
	slices.SortFunc(sets, func(left, right []ledger.NodeID) int { return len(left) - len(right) })
	return sets
}

// AppendEncoding appends the roster.
func (r Roster) AppendEncoding(buffer []byte) []byte {
	for _, membership := range []*ledger.Membership{r.Current, r.Previous} {
		if membership == nil {
			return append(buffer, 0)
		}
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, membership.Version), membership.AppendPayload(nil))
	}
	return buffer
}

// ReadRoster reads what AppendEncoding wrote.
func ReadRoster(decoder *codec.Decoder) (roster Roster) {
	if roster.Current = readMembership(decoder); roster.Current != nil {
		roster.Previous = readMembership(decoder)
	}
	return roster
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
	Roster Roster
	// Committed is a log position that the sender has applied, or zero.
	Committed cluster.LogPosition
}

// Encode returns the message.
func (a Announcement) Encode() []byte {
	return appendPosition(a.Roster.AppendEncoding([]byte{byte(cluster.RosterMessage)}), a.Committed)
}

// DecodeAnnouncement decodes the body of a message.
func DecodeAnnouncement(body []byte) (Announcement, error) {
	decoder := codec.NewDecoder(body)
	announcement := Announcement{Roster: ReadRoster(&decoder), Committed: readPosition(&decoder)}
	if err := decoder.Finish(); err != nil {
		return Announcement{}, fmt.Errorf("decode roster announcement: %w", err)
	}
	return announcement, nil
}
