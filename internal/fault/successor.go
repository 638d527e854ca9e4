package fault

import (
	"context"
	"errors"
	"fmt"
)

// StartSuccessor is StartCluster for a cluster whose node 1 has the addresses of
// predecessor, which is a stopped node of a cluster that outlives the new one.
func StartSuccessor(ctx context.Context, options Options, predecessor *Node) (*Cluster, error) {
	cluster := &Cluster{options: options, ports: portAllocator{inherited: []string{predecessor.peerAddress, predecessor.clientAddress}}}
	if err := cluster.start(ctx, options); err != nil {
		return nil, errors.Join(fmt.Errorf("start the successor of node %d: %w", predecessor.ID, err), cluster.Close())
	}
	return cluster, nil
}
