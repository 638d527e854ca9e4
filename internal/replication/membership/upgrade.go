package membership

import (
	"errors"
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
		}
	}
	if len(reasons) > 0 {
		return errors.New(strings.Join(reasons, "; "))
	}
	return nil
}
