package localcluster

import (
	"context"
	"errors"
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

// AddMember creates a node, requests its addition and appends it to Nodes. It
// does not start it. No other method may run meanwhile.
func (c *Cluster) AddMember(ctx context.Context, replacedID ledger.NodeID) (*Node, error) {
	node, err := c.CreateNode()
	if err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, node)
	return node, c.RequestAddition(ctx, node, replacedID)
}

// RequestAddition runs `member add`, or `member replace` unless replacedID is 0.
// The node's links have no proxies.
func (c *Cluster) RequestAddition(ctx context.Context, node *Node, replacedID ledger.NodeID) error {
	arguments := []string{"member", "add"}
	if replacedID != 0 {
		arguments = []string{"member", "replace", fmt.Sprint(replacedID)}
	}
	command := exec.CommandContext(ctx, c.options.Binary, append(arguments,
		"--cluster-dir", c.GetConfigDirectory(), "--peer-address", node.peerAddress, "--client-address", node.clientAddress)...)
	command.Env = node.environment
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("add node %d: %w: %s", node.ID, err, output)
	}
	return nil
}

// TransferLeadership runs `member transfer-leader` until node id leads.
func (c *Cluster) TransferLeadership(ctx context.Context, id ledger.NodeID) error {
	return c.waitUntil(ctx, fmt.Sprintf("node %d leads", id), func() error {
		leader, err := c.WaitForLeader(ctx)
		if err != nil || leader.ID == id {
			return err
		}
		command := exec.CommandContext(ctx, c.options.Binary, "member", "transfer-leader", fmt.Sprint(id), "--cluster-dir", c.GetConfigDirectory())
		command.Env = leader.environment
		output, err := command.CombinedOutput()
		return errors.Join(fmt.Errorf("node %d led before the transfer, which printed %q", leader.ID, output), err)
	})
}

// DiscardNode kills a node that was removed, and takes it out of Nodes. No other method may run meanwhile.
func (c *Cluster) DiscardNode(node *Node) error {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other == node })
	return node.Discard()
}

// Discard kills a node that is not in Nodes, and reports its unexpected exits.
func (n *Node) Discard() error {
	return errors.Join(n.Kill(), n.checkExits())
}
