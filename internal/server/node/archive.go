package node

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// maxStatusAlarmCount alarms are spelled out in the status.
const maxStatusAlarmCount = 10

// archiveReadTimeout bounds the archiver's wait for the leader's commit index.
const archiveReadTimeout = 5 * time.Second

// uploadMemoryDivisor gives the part of the memory budget that buffers the uploads of a backlog of chunks.
const uploadMemoryDivisor = 10

// archiveService connects the archiver to the node. It is nil without an [archive] section.
type archiveService struct {
	node     *Node
	archiver *archiver.Archiver
	bucket   objectstore.Bucket
	// stopping ends the reads of pruned chunks when the node begins to stop, so that draining does not wait for them.
	stopping         context.Context
	transferredBytes *prometheus.CounterVec
	traffic          countingBucket
}

func newArchiveService(stopping context.Context, n *Node) (*archiveService, error) {
	settings := n.config.Archive
	if settings == nil {
		return nil, nil
	}
	bucket, err := n.config.OpenArchive()
	if err != nil {
		return nil, fmt.Errorf("configure the archive: %w", err)
	}
	s := &archiveService{node: n, stopping: stopping, transferredBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: "ledgerkv", Name: "archive_processed_bytes_total", Help: "Bytes read, uploaded or downloaded for the archive, by kind.",
	}, []string{"kind"})}
	counting := newCountingBucket(bucket)
	bucket, s.bucket, s.traffic = counting, counting, counting
	scrubLimiter := pacing.NewFixedLimiter(n.config.ScrubBytesPerSecond)
	limiters := map[archiver.Transfer]pacing.ByteLimiter{
		archiver.TransferChunk:       n.disk.Governor.NewLimiter(settings.TransferBytesPerSecond, s.getUploadRate),
		archiver.TransferIncrement:   n.disk.Governor.NewLimiter(settings.TransferBytesPerSecond, s.getUploadRate),
		archiver.TransferSnapshot:    n.disk.Governor.NewLimiter(settings.TransferBytesPerSecond/2, n.disk.GetStorePassRate),
		archiver.TransferPrune:       n.disk.Governor.NewLimiter(settings.TransferBytesPerSecond, n.getPruneRate),
		archiver.TransferAttestation: n.disk.Governor.NewLimiter(settings.TransferBytesPerSecond, n.getPruneRate),
		archiver.TransferScrub:       scrubLimiter,
	}
	s.archiver = archiver.NewArchiver(archiver.Options{
		Bucket:              bucket,
		Location:            settings.Location.String(),
		Endpoint:            settings.Location.ResolveEndpoint(),
		FS:                  n.disk.FS,
		DataDirectory:       n.disk.Path,
		Genesis:             n.config.Genesis,
		Signer:              n.config.Signer,
		RetentionBytes:      settings.LocalRetentionBytes,
		IsDiskLow:           n.disk.IsLow,
		SnapshotInterval:    settings.SnapshotPeriod,
		SnapshotCount:       settings.KeptSnapshotCount,
		MaxLag:              settings.MaxLag,
		LimitBulkWrites:     n.admission.GetBudgets().BulkWrites.SetCeiling,
		UploadMemoryBytes:   n.config.MemoryBudgetBytes / uploadMemoryDivisor,
		AcceptedLossVersion: settings.AcceptedLossVersion,
		SetScrubRate: func(bytesPerSecond float64) {
			bytesPerSecond = min(bytesPerSecond, float64(settings.TransferBytesPerSecond))
			scrubLimiter.SetLimit(rate.Limit(max(bytesPerSecond, float64(n.config.ScrubBytesPerSecond))))
		},
		NewThrottle: func(ctx context.Context, transfer archiver.Transfer) pacing.Throttle {
			return pacing.NewThrottle(ctx, limiters[transfer], s.transferredBytes.WithLabelValues(string(transfer)))
		},
		Logger: n.logger,
	})
	return s, nil
}

// getUploadRate is a pacing.NeedFunc.
func (s *archiveService) getUploadRate(growthBytesPerSecond float64) float64 {
	return max(s.archiver.GetUploadRate(growthBytesPerSecond), s.node.getPruneRate(0))
}

// getPruneRate is a pacing.NeedFunc. Free space matters more than commit waits.
func (n *Node) getPruneRate(growthBytesPerSecond float64) float64 {
	if n.disk.IsLow() {
		return math.Inf(1)
	}
	return pacing.FollowLedger(growthBytesPerSecond)
}

func (s *archiveService) describeReplica(current *instance.Instance) archiver.Replica {
	return archiver.Replica{
		Chunks:               current.Replica.GetChunks(),
		Store:                current.Replica.GetStore(),
		GetCheckpointVersion: func() ledger.Version { return current.GetStatus().Checkpoint.Version },
		GetLastTransaction:   func() ledger.Version { return current.Replica.GetStore().GetPosition().LastTransaction },
		GetClusterVersion:    s.node.GetClusterVersion,
		WaitUntilCurrent: func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
			defer cancel()
			if _, err := s.node.replicas.WaitUntilCurrent(ctx); err != nil {
				return err
			}
			return current.WaitForVersion(ctx, current.Replica.GetStore().GetPosition().LastID.Version)
		},
		GetChain:         func() []ledger.Handover { return current.GetStatus().Chain },
		ListLiveMembers:  s.node.peers.ListLiveVoters,
		GetExemptLeader:  current.GetExemptLeader,
		CollectStatement: s.collectStatement,
		ReportDamage: func(err error) {
			_ = current.ReadChunks(func(*chunkstore.Store) error { return err })
		},
	}
}

// collectStatement outlasts the restart of a voter, since a failure discards the upload of a snapshot.
func (s *archiveService) collectStatement(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
	const maxAttemptCount, retryDelay = 5, time.Second
	for attemptCount := 1; ; attemptCount++ {
		statement, err := s.node.hashes.CollectStatement(ctx, index, holderID)
		if err == nil || attemptCount == maxAttemptCount || !timing.SleepContext(ctx, retryDelay) {
			return statement, err
		}
	}
}

// newReader returns the source of the pruned chunks of current, which works until ctx ends or the node begins to stop.
func (s *archiveService) newReader(ctx context.Context, current *instance.Instance) *archive.Reader {
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(s.stopping, cancel)
	context.AfterFunc(ctx, func() { stopWatching() })
	return s.archiver.NewReader(ctx, s.describeReplica(current))
}

// getBucket returns nil without an [archive] section.
func (s *archiveService) getBucket() objectstore.Bucket {
	if s == nil {
		return nil
	}
	return s.bucket
}

// getChunkSource returns nil without an [archive] section.
func (s *archiveService) getChunkSource() catchup.ChunkSource {
	if s == nil {
		return nil
	}
	return s.archiver
}

// archiveLedger archives and prunes, unless the store is damaged.
func (s *archiveService) archiveLedger(ctx context.Context, current *instance.Instance) {
	if s != nil && !s.node.health.NeedsRebuild() {
		s.archiver.Run(ctx, s.describeReplica(current))
	}
}

func (s *archiveService) getStatus() *cluster.ArchiveStatus {
	if s == nil {
		return nil
	}
	local := s.archiver.GetStatus()
	status := &cluster.ArchiveStatus{
		ArchivedVersion:   local.ArchivedVersion,
		SnapshotVersion:   local.SnapshotVersion,
		RestorableVersion: local.CoveredVersion,
		LagSeconds:        local.Lag.Round(time.Millisecond).Seconds(),
		Behind:            local.Lag > s.node.config.Archive.MaxLag,
		Unreachable:       local.IsUnreachable,
		Failure:           local.Failure,
		AlarmCount:        len(local.Alarms),
		Alarms:            local.Alarms[:min(len(local.Alarms), maxStatusAlarmCount)],
	}
	if current := s.node.replicas.Load(); current != nil {
		chunks := current.Replica.GetChunks()
		if status.PrunedVersion = chunks.GetFirstLocalVersion() - 1; !chunks.IsIncomplete() {
			status.ArchivedVersion = max(status.ArchivedVersion, status.PrunedVersion)
		}
	}
	return status
}

func (s *archiveService) listCollectors() []prometheus.Collector {
	if s == nil {
		return nil
	}
	collectors := []prometheus.Collector{s.transferredBytes, s.traffic.readBytes, s.traffic.writtenBytes, s.traffic.readRequests}
	addGauge := func(name, help string, getValue func(*cluster.ArchiveStatus) float64) {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Subsystem: "archive", Name: name, Help: help},
			func() float64 { return getValue(s.getStatus()) }))
	}
	addGauge("alarms", "Archived objects that differ or are missing.", func(s *cluster.ArchiveStatus) float64 { return float64(s.AlarmCount) })
	addGauge("reachable", "0 while an archive task fails and is retried.", func(s *cluster.ArchiveStatus) float64 { return metric.ConvertBool(s.Failure == "") })
	addGauge("archived_version", "Last version that this node has found in the archive.", func(s *cluster.ArchiveStatus) float64 { return float64(s.ArchivedVersion) })
	addGauge("pruned_version", "Last version that has no local copy.", func(s *cluster.ArchiveStatus) float64 { return float64(s.PrunedVersion) })
	addGauge("snapshot_version", "Version of the newest archived snapshot.", func(s *cluster.ArchiveStatus) float64 { return float64(s.SnapshotVersion) })
	addGauge("snapshot_timestamp_seconds", "Creation time of the newest archived snapshot, or 0.", func(*cluster.ArchiveStatus) float64 {
		return float64(max(s.archiver.GetStatus().SnapshotTime.Unix(), 0))
	})
	addGauge("restorable_version", "Version through which a restore of the archive keeps every transaction.", func(s *cluster.ArchiveStatus) float64 { return float64(s.RestorableVersion) })
	addGauge("lag_seconds", "Time since the commit of the oldest record that the archive lacks.", func(s *cluster.ArchiveStatus) float64 { return s.LagSeconds })
	addGauge("max_lag_seconds", "The setting max_lag.", func(*cluster.ArchiveStatus) float64 { return s.node.config.Archive.MaxLag.Seconds() })
	addGauge("bulk_rate_limit", "Cost of bulk writes per second that the archive's backlog allows.", func(*cluster.ArchiveStatus) float64 { return s.archiver.GetBulkRate() })
	addGauge("scrub_version", "Last version that this node's current pass over the archive has verified.", func(*cluster.ArchiveStatus) float64 {
		return float64(s.archiver.GetStatus().ScrubbedVersion)
	})
	addGauge("scrub_end_version", "Version at which this node's current pass over the archive ends, or 0 between passes.", func(*cluster.ArchiveStatus) float64 {
		return float64(s.archiver.GetStatus().ScrubEndVersion)
	})
	addGauge("scrub_age_seconds", "Time since this node's last complete pass over the archive, or its first use of the location.", func(*cluster.ArchiveStatus) float64 {
		return s.archiver.GetStatus().ScrubAge.Seconds()
	})
	return collectors
}
