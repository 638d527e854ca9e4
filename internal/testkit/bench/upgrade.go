package bench

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// newRollingUpgrade returns a Fault that restarts each node in turn with binary,
// then finalizes the upgrade, and then goes on restarting the nodes.
func newRollingUpgrade(cluster *localcluster.Cluster, binary string) Fault {
	restartNode, stepCount := newRollingRestart(cluster), 0
	return func(ctx context.Context, controls Controls) (Injection, error) {
		if stepCount++; stepCount == len(cluster.Nodes)+1 {
			return Injection{Description: "finalize upgrade", Inject: func() error { return finalizeUpgrade(ctx, cluster) }}, cluster.WaitUntilReady(ctx)
		}
		injection, err := restartNode(ctx, controls)
		if stepCount <= len(cluster.Nodes) {
			node := cluster.Nodes[stepCount-1]
			node.SetBinary(binary)
			injection.Description = fmt.Sprintf("%s node %d", FaultRollingUpgrade, node.ID)
		}
		return injection, err
	}
}

// finalizeUpgrade waits for its answer even if the window ends meanwhile.
func finalizeUpgrade(ctx context.Context, cluster *localcluster.Cluster) error {
	admin, err := client.New(cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.FinalizeUpgrade(context.WithoutCancel(ctx), ledger.MaxClusterVersion)
	return err
}

// checkUpgradeComplete fails a run whose window ended before its upgrade was finalized.
func (o LocalOptions) checkUpgradeComplete(faults []FaultRecord) error {
	if stepCount := o.Cluster.NodeCount + 1; o.Fault == FaultRollingUpgrade && len(faults) < stepCount {
		return fmt.Errorf("the run ended after %d of the upgrade's %d steps: raise --duration or lower --fault-interval", len(faults), stepCount)
	}
	return nil
}
