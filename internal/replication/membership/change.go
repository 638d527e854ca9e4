// Package membership decides which membership follows an operator's request. It
// performs no I/O.
package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// MaxMemberCount bounds the voters and learners of a cluster.
const MaxMemberCount = 15

// SilentMemberTimeout is how long a member must be unreachable before other copies of the old chunks are verified in place of its own.
const SilentMemberTimeout = 30 * time.Second

// ErrRefused reports a change that was not made, and that no delayed copy of the request will make.
var ErrRefused = errors.New("membership change refused")

// ChangeKind selects what a Change does.
type ChangeKind uint8

// The change kinds.
const (
	// AddMember adds Node as a learner. The leader promotes it once it has caught
	// up, and then removes Node.ReplacedID, if that is set.
	AddMember ChangeKind = iota + 1
	// RemoveMember removes Node.ID.
	RemoveMember
	// TransferLeadership makes Node.ID the leader, or another voter if that is 0.
	TransferLeadership
	// FinalizeUpgrade raises the cluster version to ClusterVersion. It needs every member, so it is ordered with their changes.
	FinalizeUpgrade
)

// Change is an operator's request. Repeating one that has taken effect changes nothing.
type Change struct {
	Kind           ChangeKind
	Node           ledger.Node
	ClusterVersion ledger.ClusterVersion
	Principal      string
	// IsDiskLost is the operator's statement that an unreachable Node.ID has no chunks. Only the node that
	// receives a RemoveMember reads it, so it is not encoded.
	IsDiskLost bool
}

// IsMadeIn reports whether current already has the member added or removed.
func (c *Change) IsMadeIn(current *ledger.Membership) bool {
	if c.Kind == RemoveMember {
		return current.IsRetired(c.Node.ID)
	}
	node, found := current.GetNode(c.Node.ID)
	return c.Kind == AddMember && found && node.PublicKey == c.Node.PublicKey
}

// Plan returns the membership after the change, without its version. A transfer
// of leadership gives nil.
func (c *Change) Plan(genesis *ledger.Genesis, current *ledger.Membership) (*ledger.Membership, error) {
	_, isMember := current.GetNode(c.Node.ID)
	var next *ledger.Membership
	switch {
	case c.Kind == AddMember:
		if err := checkAddition(current, c.Node); err != nil {
			return nil, err
		}
		next = copyMembership(current)
		next.Nodes, next.HighestID = append(next.Nodes, c.Node), c.Node.ID
		next.Nodes[len(next.Nodes)-1].IsLearner = true
	case !isMember && (c.Node.ID != 0 || c.Kind == RemoveMember):
		return nil, fmt.Errorf("node %d is not a member", c.Node.ID)
	case c.Kind == TransferLeadership && isMember && !current.IsVoter(c.Node.ID):
		return nil, fmt.Errorf("node %d is a learner, and only a voter can lead", c.Node.ID)
	case c.Kind == TransferLeadership:
		return nil, nil
	case slices.Equal(current.GetVoterIDs(), []ledger.NodeID{c.Node.ID}):
		return nil, fmt.Errorf("node %d is the only voter", c.Node.ID)
	default:
		next = removeNode(current, c.Node.ID)
	}
	next.Principal = c.Principal
	return next, genesis.CheckMembershipChange(current, next)
}

func checkAddition(current *ledger.Membership, added ledger.Node) error {
	_, replacesMember := current.GetNode(added.ReplacedID)
	switch {
	case added.ID <= current.HighestID:
		return fmt.Errorf("node ID %d is or was in use, and IDs are never reused; the next one is %d", added.ID, current.HighestID+1)
	case added.ID > current.HighestID+1:
		return fmt.Errorf("node ID is %d, expected the next one, %d", added.ID, current.HighestID+1)
	case len(current.Nodes) >= MaxMemberCount:
		return fmt.Errorf("the cluster has %d members, which is the limit", len(current.Nodes))
	case added.ReplacedID != 0 && !replacesMember:
		return fmt.Errorf("node %d is not a member, so it cannot be replaced", added.ReplacedID)
	}
	for _, node := range current.Nodes {
		if added.ReplacedID != 0 && node.ReplacedID == added.ReplacedID {
			return fmt.Errorf("node %d already replaces node %d", node.ID, node.ReplacedID)
		}
		// A replacement may run on the machine of a node that has stopped.
		for _, address := range []string{added.PeerAddress, added.ClientAddress} {
			if node.ID != added.ReplacedID && HasAddress(node, address) {
				return fmt.Errorf("address %q is that of node %d", address, node.ID)
			}
		}
	}
	return nil
}

// HasAddress reports whether address is one of node's, in any spelling.
func HasAddress(node ledger.Node, address string) bool {
	address = cluster.NormalizeAddress(address)
	return address == cluster.NormalizeAddress(node.PeerAddress) || address == cluster.NormalizeAddress(node.ClientAddress)
}

// CheckAvailability returns an error unless the cluster can commit after the
// change with only the members in caughtUpIDs, and enough of those have the
// old chunks, which incompleteIDs lack. next is the result of Plan.
func (c *Change) CheckAvailability(current, next *ledger.Membership, leaderID ledger.NodeID, caughtUpIDs, incompleteIDs []ledger.NodeID) error {
	if next != nil {
		return checkVoters(current, next, caughtUpIDs, incompleteIDs)
	}
	isSuccessor := func(id ledger.NodeID) bool {
		return id == c.Node.ID || c.Node.ID == 0 && id != leaderID && current.IsVoter(id)
	}
	switch {
	case slices.ContainsFunc(caughtUpIDs, isSuccessor):
		return nil
	case c.Node.ID == 0:
		return errors.New("no other voter is up and has caught up")
	}
	return fmt.Errorf("node %d is down or has not caught up", c.Node.ID)
}

// IsRemovalOfDownMember reports whether c removes a member that is not among caughtUpIDs. The node that received c has
// verified the copies, and voters that are copying old chunks must not prevent it, since their copies may wait for it.
func (c *Change) IsRemovalOfDownMember(caughtUpIDs []ledger.NodeID) bool {
	return c.Kind == RemoveMember && !slices.Contains(caughtUpIDs, c.Node.ID)
}

func checkVoters(current, next *ledger.Membership, caughtUpIDs, incompleteIDs []ledger.NodeID) error {
	voters := next.GetVoterIDs()
	majority := cluster.GetMajority(len(voters))
	unavailable := slices.DeleteFunc(slices.Clone(voters), func(id ledger.NodeID) bool { return slices.Contains(caughtUpIDs, id) })
	if len(voters)-len(unavailable) < majority && !slices.Equal(voters, current.GetVoterIDs()) {
		return fmt.Errorf("it would lose the majority: %d of the voters %v must be up, and %v are down or have not caught up", majority, voters, unavailable)
	}
	// The node that receives a removal verifies the copies. This also covers the end of a replacement.
	copying := slices.DeleteFunc(slices.Clone(incompleteIDs), func(id ledger.NodeID) bool { return !next.IsVoter(id) })
	if len(voters) < len(current.GetVoterIDs()) && len(copying) > 0 && len(unavailable)+len(copying) >= majority {
		return fmt.Errorf("too few copies of the old chunks would remain: %d of the voters %v must be up and have them, and %v are still copying them", GetRequiredCopyCount(len(voters)), voters, copying)
	}
	return nil
}

// GetRequiredCopyCount returns how many copies of a chunk survive the loss of as many disks as voterCount voters tolerate.
func GetRequiredCopyCount(voterCount int) int {
	return voterCount - cluster.GetMajority(voterCount) + 1
}

// HasRemainingSteps reports whether a learner waits for its promotion, or a replaced member for its removal.
func HasRemainingSteps(current *ledger.Membership) bool {
	return slices.ContainsFunc(current.Nodes, func(node ledger.Node) bool { return node.IsLearner || node.ReplacedID != 0 })
}

// PlanRemainingStep returns the membership after the first such step that is safe now, or nil.
// lostIDs have been unreachable for SilentMemberTimeout, and their chunks have other verified copies.
func PlanRemainingStep(current *ledger.Membership, caughtUpIDs, incompleteIDs []ledger.NodeID, lostIDs ...ledger.NodeID) *ledger.Membership {
	for index, node := range current.Nodes {
		var next *ledger.Membership
		switch {
		case !slices.Contains(caughtUpIDs, node.ID):
			continue
		case node.IsLearner:
			next = copyMembership(current)
			next.Nodes[index].IsLearner = false
		case slices.Contains(incompleteIDs, node.ID) && !slices.Contains(lostIDs, node.ReplacedID):
			continue // The replaced node may have the last intact copy of a chunk.
		case node.ReplacedID != 0:
			next = removeNode(current, node.ReplacedID)
			// The replaced node may itself have been a replacement that never completed.
			replaced, _ := current.GetNode(node.ReplacedID)
			next.Nodes[slices.IndexFunc(next.Nodes, func(kept ledger.Node) bool { return kept.ID == node.ID })].ReplacedID = replaced.ReplacedID
		default:
			continue
		}
		if checkVoters(current, next, caughtUpIDs, incompleteIDs) == nil {
			return next
		}
	}
	return nil
}

// ListReplacedIDs returns each member that PlanRemainingStep removes once member id has the old chunks:
// the one that id replaces, the one that this replaces, and so on.
func ListReplacedIDs(current *ledger.Membership, id ledger.NodeID) (replacedIDs []ledger.NodeID) {
	for node, _ := current.GetNode(id); node.ReplacedID != 0 && !slices.Contains(replacedIDs, node.ReplacedID); node, _ = current.GetNode(node.ReplacedID) {
		replacedIDs = append(replacedIDs, node.ReplacedID)
	}
	return replacedIDs
}

func copyMembership(current *ledger.Membership) *ledger.Membership {
	return &ledger.Membership{PreviousVersion: current.Version, HighestID: current.HighestID, Nodes: slices.Clone(current.Nodes)}
}

func removeNode(current *ledger.Membership, id ledger.NodeID) *ledger.Membership {
	next := copyMembership(current)
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node ledger.Node) bool { return node.ID == id })
	for index := range next.Nodes {
		if next.Nodes[index].ReplacedID == id {
			next.Nodes[index].ReplacedID = 0
		}
	}
	return next
}
