package fault

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// GetConfigDirectory returns the directory that init wrote.
func (c *Cluster) GetConfigDirectory() string {
	return filepath.Dir(c.TrustPath)
}

// AddMember runs `member add`, or `member replace` unless replacedID is 0, and
// returns the new node, which is not started. Its links have no proxies.
// It changes Nodes, so no other method may run meanwhile.
func (c *Cluster) AddMember(ctx context.Context, replacedID ledger.NodeID) (*Node, error) {
	if err := c.addNode(c.highestID+1, c.GetConfigDirectory(), c.options); err != nil {
		return nil, err
	}
	node := c.Nodes[len(c.Nodes)-1]
	node.credentials = c.Nodes[0].credentials
	arguments := []string{"member", "add"}
	if replacedID != 0 {
		arguments = []string{"member", "replace", fmt.Sprint(replacedID)}
	}
	command := exec.CommandContext(ctx, c.options.Binary, append(arguments,
		"--cluster-dir", c.GetConfigDirectory(), "--peer-address", node.peerAddress, "--client-address", node.clientAddress)...)
	command.Env = node.environment
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("add node %d: %w: %s", node.ID, err, output)
	}
	return node, nil
}

// DiscardNode kills a node that was removed, and takes it out of Nodes. No other method may run meanwhile.
func (c *Cluster) DiscardNode(node *Node) error {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other == node })
	if err := node.Kill(); err != nil {
		return err
	}
	return node.checkExits()
}
