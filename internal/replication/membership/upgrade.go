package membership

import (
	"errors"
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// CheckUpgrade returns an error that names each member of current, learners
// included, whose build is unknown or does not support target.
func CheckUpgrade(current *ledger.Membership, target ledger.ClusterVersion, getBuild func(ledger.NodeID) cluster.Build) error {
	var reasons []string
	for _, node := range current.Nodes {
		if err := getBuild(node.ID).CheckSupport(node.ID, target); err != nil {
			reasons = append(reasons, err.Error())
		} else if node.IsLearner && target >= ledger.ClusterVersion3 {
			// From that version on, a learner without a declaration in HeldVersions counts as empty.
			reasons = append(reasons, fmt.Sprintf("node %d is a learner, so wait for its promotion", node.ID))
		}
	}
	if len(reasons) > 0 {
		return errors.New(strings.Join(reasons, "; "))
	}
	return nil
}
