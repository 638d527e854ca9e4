package bench

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/fault"
)

// newRollingRestart returns a Fault that restarts each node in turn with
// SIGTERM, once every node is ready, as an operator's upgrade does.
func newRollingRestart(cluster *fault.Cluster) Fault {
	restartCount := 0
	return func(ctx context.Context, controls Controls) (Injection, error) {
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return Injection{}, err
		}
		node := cluster.Nodes[restartCount%len(cluster.Nodes)]
		restartCount++
		return Injection{
			Description:     fmt.Sprintf("%s node %d", FaultRollingRestart, node.ID),
			Inject:          func() error { return terminateNode(ctx, node) },
			Undo:            node.Start,
			WaitForRecovery: func() *Recovery { return waitForRecovery(ctx, node, controls.GetCommittedVersion) },
		}, nil
	}
}
