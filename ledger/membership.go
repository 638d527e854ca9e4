package ledger

import (
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// maxAddressBytes bounds an address in a membership record.
const maxAddressBytes = 300

// ErrInvalidMembership reports a membership record that does not follow from its predecessor.
var ErrInvalidMembership = errors.New("invalid membership")

// Node is a member as a Membership lists it.
type Node struct {
	Member
	// IsLearner is set for a node that copies the log, and neither votes nor signs.
	IsLearner bool `json:"learner"`
	// ReplacedID is the node that is removed once this one is a voter, or 0.
	ReplacedID    NodeID `json:"replaces,omitempty"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
}

// Membership is the content of a KindMembership record, or the members of the
// genesis record, which has no addresses. Values are not modified once built.
type Membership struct {
	// Version is that of the record. The payload does not repeat it.
	Version Version `json:"version"`
	// Principal requested the change. It is empty for a step that the leader takes by itself.
	Principal       string  `json:"principal"`
	PreviousVersion Version `json:"previous_version"`
	// HighestID is the highest ID that a member ever had. IDs are never reused.
	HighestID NodeID `json:"highest_id"`
	// Nodes is in ascending order of ID.
	Nodes []Node `json:"members"`
}

// GetMembership returns the first membership of the ledger.
func (g *Genesis) GetMembership() *Membership {
	membership := &Membership{Version: GenesisID.Version}
	for _, member := range g.Members {
		membership.Nodes, membership.HighestID = append(membership.Nodes, Node{Member: member}), member.ID
	}
	return membership
}

// GetNode returns the member with id.
func (m *Membership) GetNode(id NodeID) (Node, bool) {
	index := slices.IndexFunc(m.Nodes, func(node Node) bool { return node.ID == id })
	if index < 0 {
		return Node{}, false
	}
	return m.Nodes[index], true
}

// IsVoter reports whether id is a member and not a learner.
func (m *Membership) IsVoter(id NodeID) bool {
	node, found := m.GetNode(id)
	return found && !node.IsLearner
}

// IsRetired reports whether id is no member and can never become one.
func (m *Membership) IsRetired(id NodeID) bool {
	_, found := m.GetNode(id)
	return !found && id <= m.HighestID
}

// GetVoterIDs returns the voters in ascending order.
func (m *Membership) GetVoterIDs() (ids []NodeID) {
	for _, node := range m.Nodes {
		if !node.IsLearner {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// AppendPayload appends the payload of the membership's record.
func (m *Membership) AppendPayload(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendBytes(buffer, m.Principal), m.PreviousVersion)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, m.HighestID), len(m.Nodes))
	for _, node := range m.Nodes {
		buffer = codec.AppendUvarint(codec.AppendBool(codec.AppendUvarint(buffer, node.ID), node.IsLearner), node.ReplacedID)
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, node.PublicKey), node.PeerAddress), node.ClientAddress)
	}
	return buffer
}

// DecodeMembership decodes the payload of the KindMembership record at version.
func DecodeMembership(version Version, payload []byte) (*Membership, error) {
	const minNodeBytes = 6
	decoder := codec.NewDecoder(payload)
	membership := &Membership{
		Version:         version,
		Principal:       string(decoder.ReadBytes()),
		PreviousVersion: Version(decoder.ReadUvarint()),
		HighestID:       NodeID(decoder.ReadUvarint()),
	}
	count := decoder.ReadCount(minNodeBytes)
	if count == 0 || count > maxMemberCount {
		decoder.Fail("member count is %d, expected 1 to %d", count, maxMemberCount)
	}
	for range min(count, maxMemberCount) {
		var node Node
		node.ID, node.IsLearner, node.ReplacedID = NodeID(decoder.ReadUvarint()), decoder.ReadBool(), NodeID(decoder.ReadUvarint())
		node.PublicKey, node.PeerAddress, node.ClientAddress = string(decoder.ReadBytes()), string(decoder.ReadBytes()), string(decoder.ReadBytes())
		membership.Nodes = append(membership.Nodes, node)
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: decode record: %w", ErrInvalidMembership, err)
	}
	return membership, nil
}

// CheckMembershipChange returns an error unless next adds one learner to
// previous, promotes one learner, or removes one member.
func (g *Genesis) CheckMembershipChange(previous, next *Membership) error {
	err := g.ValidateMembership(next)
	if err == nil {
		err = checkSingleChange(previous, next)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	return nil
}

// ValidateMembership checks the rules that do not depend on the previous membership.
func (g *Genesis) ValidateMembership(membership *Membership) error {
	if len(membership.GetVoterIDs()) == 0 || len(membership.Nodes) > maxMemberCount {
		return fmt.Errorf("it has %d voters and %d members, expected at least 1 and at most %d",
			len(membership.GetVoterIDs()), len(membership.Nodes), maxMemberCount)
	}
	members := make([]Member, len(membership.Nodes))
	for index, node := range membership.Nodes {
		if max(len(node.PeerAddress), len(node.ClientAddress)) > maxAddressBytes {
			return fmt.Errorf("an address of member %d is longer than %d bytes", node.ID, maxAddressBytes)
		}
		members[index] = node.Member
	}
	return g.validateMembers(members)
}

func checkSingleChange(previous, next *Membership) error {
	if next.PreviousVersion != previous.Version {
		return fmt.Errorf("previous version is %d, expected %d", next.PreviousVersion, previous.Version)
	}
	keptCount, changeCount, highestID := 0, 0, previous.HighestID
	for _, node := range next.Nodes {
		earlier, found := previous.GetNode(node.ID)
		switch {
		case !found && (node.ID <= previous.HighestID || !node.IsLearner):
			return fmt.Errorf("new member %d must be a learner with an ID above %d", node.ID, previous.HighestID)
		case !found:
			changeCount, highestID = changeCount+1, node.ID
			continue
		case node.PublicKey != earlier.PublicKey:
			return fmt.Errorf("member %d has another public key", node.ID)
		case node.IsLearner && !earlier.IsLearner:
			return fmt.Errorf("voter %d became a learner", node.ID)
		case node.IsLearner != earlier.IsLearner:
			changeCount++
		}
		keptCount++
	}
	if changeCount += len(previous.Nodes) - keptCount; changeCount != 1 {
		return fmt.Errorf("it adds, promotes or removes %d members, expected 1", changeCount)
	}
	if next.HighestID != highestID {
		return fmt.Errorf("highest ID is %d, expected %d", next.HighestID, highestID)
	}
	return nil
}
