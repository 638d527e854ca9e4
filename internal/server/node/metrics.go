package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

func (n *Node) newMetricsRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, getValue func(replica.Status) float64) {
		registry.MustRegister(metric.NewGauge(name, help, func() float64 { return getValue(n.replicas.GetStatus()) }))
	}
	addGauge("ready", "1 if the node can serve reads and writes.", func(replica.Status) float64 { return metric.ConvertBool(n.GetStatus().Ready) })
	addGauge("leader", "1 if the node is the leader.", func(s replica.Status) float64 { return metric.ConvertBool(s.Role == cluster.RoleLeader) })
	addGauge("rejoin_waiting", "1 while the node may not vote because it cannot verify its disk with enough peers.", func(s replica.Status) float64 {
		return metric.ConvertBool(s.Rejoin != "" && s.Rejoin != cluster.RejoinJoined)
	})
	addGauge("diverged", "1 if the node has stopped serving because its ledger differs from the cluster's.", func(replica.Status) float64 { return metric.ConvertBool(n.health.GetState().IsDiverged) })
	addGauge("term", "Current Raft term.", func(s replica.Status) float64 { return float64(s.Term) })
	addGauge("leader_timeout_seconds", "Silence after which the node suspects a leader.", func(s replica.Status) float64 { return s.LeaderTimeout.Seconds() })
	addGauge("rollback_epoch", "Rollbacks of speculative state since the replica was opened.", func(s replica.Status) float64 { return float64(s.RollbackEpoch) })
	addGauge("committed_version", "Last committed version in the store.", func(s replica.Status) float64 { return float64(s.Committed.Version) })
	addGauge("checkpoint_version", "Last version that a majority-signed checkpoint covers.", func(s replica.Status) float64 { return float64(s.Checkpoint.Version) })
	addGauge("unapplied_entries", "Committed log entries that the store lacks.", func(s replica.Status) float64 { return float64(max(s.CommitIndex, s.Applied) - s.Applied) })
	addGauge("clock_offset_seconds", "The node's clock minus the clock of the majority.", func(s replica.Status) float64 { return s.Clock.ClockOffset.Seconds() })
	addGauge("record_time_lead_seconds", "How far the newest record time is ahead of the clock of the majority.", func(s replica.Status) float64 { return s.Clock.LedgerTimeLead.Seconds() })
	addGauge("time_bound_seconds", "The time bound that a record of this node would get now.", func(s replica.Status) float64 { return s.Clock.TimeBound.Seconds() })
	addGauge("held_requests", "Client writes that wait for their answer.", func(s replica.Status) float64 { return float64(s.HeldRequests) })
	addGauge("failover_stall_seconds", "On the leader, how long commits would wait for a lagging voter after one more failure; +Inf if that would leave no majority.", getFailoverStallSeconds)
	addGauge("keys", "Keys that have a value.", func(s replica.Status) float64 { return float64(n.countUserKeys(s.KeyCount)) })
	addGauge("tombstone_horizon_version", "Version through which deletes have left the store for the deletion index.", func(replica.Status) float64 { return float64(n.getExpiry().Horizon) })
	addGauge("retention_lag_seconds", "For how long the removal of some keys under a retention policy has been due.", func(replica.Status) float64 {
		return n.getRetentionStatus().Lag.Seconds()
	})
	addGauge("retention_alarms", "On the leader, the retention policies that keep keys because their age is in doubt.", func(replica.Status) float64 { return float64(len(n.getRetentionStatus().Alarms)) })
	addGauge("deferred_version", "Last version of the old chunks that a rebuilt node has not yet copied, or 0.", func(replica.Status) float64 { return float64(n.getLastDeferredVersion()) })
	addGauge("deletion_index_alarms", "1 if extending or rebuilding the deletion index has failed for a minute.", func(replica.Status) float64 { return float64(len(n.listIndexAlarms())) })
	addGauge("wal_size_bytes", "Size of the write-ahead log.", func(s replica.Status) float64 { return float64(s.WALBytes) })
	registry.MustRegister(n.health.Metrics.ListCollectors()...)
	registry.MustRegister(n.scrubs.ListCollectors()...)
	registry.MustRegister(storeCollector{n}, n.admission, n.commitMetrics)
	registry.MustRegister(n.commitMetrics.listLookupCollectors()...)
	registry.MustRegister(n.fileMetrics...)
	registry.MustRegister(n.security.ListCollectors()...)
	registry.MustRegister(n.ledger.ListCollectors()...)
	registry.MustRegister(n.archive.listCollectors()...)
	registry.MustRegister(n.listVersionCollectors()...)
	registry.MustRegister(n.backups.NewTimestampGauge())
	return registry
}

func getFailoverStallSeconds(status replica.Status) float64 {
	switch {
	case status.Replication == nil:
		return 0
	case !status.Replication.HasSpareVoter:
		return math.Inf(1)
	}
	return status.Replication.FailoverStallSeconds
}

// countUserKeys excludes the system keys from the store's keyCount.
func (n *Node) countUserKeys(keyCount uint64) uint64 {
	if n.getExpiry().ManifestVersion != 0 {
		keyCount -= min(keyCount, 1)
	}
	if current := n.replicas.Load(); current != nil && current.Replica.GetStore().GetRules() != nil {
		keyCount -= min(keyCount, 1)
	}
	if n.getRetentionStatus().HasEvidenceKey {
		keyCount -= min(keyCount, 1)
	}
	if n.copies.HasDeclarations() {
		keyCount -= min(keyCount, 1)
	}
	keyCount -= min(keyCount, n.succession.GetView().KeyCount+n.getExpiry().Retention.CountSystemKeys())
	if n.config.Insecure {
		return keyCount
	}
	return keyCount - min(keyCount, uint64(n.security.Principals.GetKeyCount()))
}
