package chaos

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// startWatchers starts, for each node, a watcher that never leaves it and two that fail over.
func (r *run) startWatchers(ctx context.Context) *bench.Watchers {
	var options []bench.WatcherOptions
	for index, node := range r.cluster.Nodes {
		pinned, roaming := r.cluster.GetClientOptions(), r.cluster.GetClientOptions()
		pinned.Endpoints, pinned.DisableDiscovery, roaming.PreferredEndpoint = []string{node.Endpoint}, true, node.Endpoint
		options = append(options,
			bench.WatcherOptions{Cluster: pinned, Prefix: keyPrefix, After: ledger.GenesisID},
			bench.WatcherOptions{Cluster: roaming, Prefix: fmt.Sprintf("%scontainer/%c", loadKeyPrefix, 'A'+index)},
			bench.WatcherOptions{Cluster: roaming, Prefix: []string{"", keyPrefix}[min(index, 1)]})
	}
	return bench.StartWatchers(ctx, options, nil)
}

// stopWatchers requires every watcher to reach the end of the ledger, if the cluster has recovered.
func (r *run) stopWatchers(ctx context.Context, watchers *bench.Watchers, hasRecovered bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var committed ledger.TransactionID
	if hasRecovered {
		committed, err = r.cluster.WaitUntilConverged(ctx)
	}
	return errors.Join(err, watchers.StopAfter(ctx, committed.Version))
}

func (r *run) addWatcherCheck(watchers *bench.Watchers, stopErr error) {
	source := r.cluster.GetLedger(r.cluster.GetNode(max(r.injector.leaderID, 1)))
	err := watchers.CheckEvents(func(visit func(*ledger.Record) error) error {
		return source.ReadUnverifiedRecords(context.Background(), audit.Range{}, visit)
	})
	eventCount, reconnectCount := watchers.GetCounts()
	r.result.addCheck("watches have no gap or duplicate", errors.Join(err, stopErr), fmt.Sprintf("%d events; %d reconnects", eventCount, reconnectCount))
}
