package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

var errStandby = fmt.Errorf("%w: it is a standby; send this request to the cluster", cluster.ErrUnavailable)

// getProgress returns the zero value while the data directory is closed.
func (s *standbyNode) getProgress() standby.Progress {
	if current := s.replicas.Load(); current != nil {
		return current.Follower.GetProgress()
	}
	return standby.Progress{}
}

// GetStatus implements service.Backend.
func (s *standbyNode) GetStatus() cluster.Status {
	local, progress := s.replicas.GetStatus(), s.getProgress()
	status := cluster.Status{
		NodeID: s.config.NodeID, Role: cluster.RoleStandby, Term: local.Term, Committed: local.Committed, Members: []cluster.MemberStatus{},
		ClusterName: s.config.Genesis.Name, LedgerID: s.config.Genesis.LedgerID, Build: cluster.OwnBuild, Upgrade: cluster.UpgradeNone,
		ClusterVersion: s.GetClusterVersion(), MinClusterVersion: s.directory.Identity.GetMinClusterVersion(),
		Detail:            cmp.Or(s.security.DescribeExpiredCertificate(), s.describeSuccession(), local.Detail),
		Successor:         s.succession.GetView().Successor,
		CheckpointVersion: local.Checkpoint.Version,
		Alarms:            s.listAlarms(progress),
		Standby:           &cluster.StandbyStatus{SuccessorID: s.settings.Successor.LedgerID, LagSeconds: progress.GetLag().Seconds()},
	}
	if status.Ready = status.Detail == ""; local.Checkpoint.Version != 0 {
		status.CheckpointRoot = local.Checkpoint.Root.String()
	}
	if current := s.replicas.Load(); current != nil {
		status.Standby.BaseVersion = current.Follower.GetBaseVersion()
	}
	if view := s.succession.GetView(); view.SettingsVersion >= s.settings.SettingsVersion {
		own, _ := s.config.GetMember(s.config.NodeID)
		status.Standby.IsUnregistered = len(view.SelectStandbyAddresses(s.settings.Successor.LedgerID, []string{own.ClientAddress})) == 0
	}
	if failures := s.peerFailures.Load(); failures != nil {
		status.Standby.UnreachablePeerIDs = slices.Sorted(maps.Keys(*failures))
	}
	if failure := cmp.Or(s.failure.Load(), &progress.Failure); *failure != nil {
		status.Standby.Failure = health.RedactQuotedText((*failure).Error())
	}
	return status
}

func (s *standbyNode) newMetricsRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), storeCollector{s.Node}, s.admission)
	addGauge := func(name, help string, getValue func(cluster.Status) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Subsystem: "standby", Name: name, Help: help},
			func() float64 { return getValue(s.GetStatus()) }))
	}
	addGauge("ready", "1 if the standby node serves reads.", func(status cluster.Status) float64 { return metric.ConvertBool(status.Ready) })
	addGauge("lag_seconds", "Upper bound on the age of the oldest write that the standby node lacks.", func(status cluster.Status) float64 { return status.Standby.LagSeconds })
	addGauge("other_base", "1 if the standby node started from another snapshot than its standby's, so that it does not count in a promotion.", func(status cluster.Status) float64 {
		return metric.ConvertBool(s.replicas.Load() != nil && status.Standby.BaseVersion != s.settings.BaseVersion)
	})
	addGauge("applied_version", "Last version in the standby node's store.", func(status cluster.Status) float64 { return float64(status.Committed.Version) })
	registry.MustRegister(s.health.Metrics.ListCollectors()...)
	registry.MustRegister(s.fileMetrics...)
	registry.MustRegister(s.security.ListCollectors()...)
	registry.MustRegister(s.ledger.ListCollectors()...)
	return registry
}

// GetTransactionStatus implements service.Backend.
func (s *standbyNode) GetTransactionStatus(ctx context.Context, id ledger.TransactionID) (transaction.Status, error) {
	current, err := s.replicas.GetInstance()
	if err == nil {
		// That fails at once while the store belongs to an ancestor, and passes at once otherwise.
		err = current.Follower.WaitUntilDecided(ctx, ledger.TransactionID{})
	}
	if err != nil {
		return "", err
	}
	return s.clientBackend.GetTransactionStatus(ctx, id)
}

// VerifyProof implements service.PromotionBackend.
func (s *standbyNode) VerifyProof(proof string) bool {
	return s.succession.GetView().NewestKey.PublicKey.VerifyProof(proof, s.settings.Successor.LedgerID)
}

// ExecuteStep implements service.PromotionBackend. The vote is durable before the step has any other effect.
func (s *standbyNode) ExecuteStep(ctx context.Context, step standby.Step, request *standby.StepRequest, proof string) (*standby.Report, error) {
	// These two change nothing, so they neither wait for another step nor delay one.
	if step != standby.StepQuery && step != standby.StepInspect {
		s.stepMutex.Lock()
		defer s.stepMutex.Unlock()
	}
	view := s.succession.GetView()
	if request.Promotion != nil {
		if err := request.Promotion.Verify(view.NewestKey.PublicKey, s.settings.Followed, s.settings.Successor); err != nil {
			return nil, err
		}
	}
	report, err := s.acceptor.RecordStep(step, request, view.NewestKey.PublicKey)
	switch {
	case errors.Is(err, succession.ErrPreempted) && request.Protocol != 0:
		return &standby.Report{IsPreempted: true}, nil
	case err != nil:
		return nil, err
	case report.Vote.IsDecided:
		s.markPromoted()
		return report, nil
	case step == standby.StepQuery, step == standby.StepPromise, step == standby.StepCommit:
		readMark := s.directory.SyncMarker.ReadStandbyMark
		if step == standby.StepCommit {
			// The command has excluded a promotion that has served. One that continues an earlier run sends no StepPrepare, which would record that.
			readMark = s.directory.SyncMarker.RecordUnclaimed
		}
		mark, err := readMark()
		report.NodeID, report.Successor, report.MayHaveBeenMember = s.config.NodeID, view.Successor, mark != rejoin.MarkUnclaimed
		return report, err
	}
	return s.executeFollowerStep(ctx, step, request, proof)
}

func (s *standbyNode) executeFollowerStep(ctx context.Context, step standby.Step, request *standby.StepRequest, proof string) (report *standby.Report, _ error) {
	current, err := s.replicas.GetInstance()
	if err != nil {
		return nil, err
	}
	if isPending, err := s.checkPlannedStep(step, request); isPending || err != nil {
		return &standby.Report{IsPending: true}, err
	}
	// The step's own requests can outlast ctx, whose memory the next request uses.
	stepContext, cancel := context.WithDeadline(context.Background(), instance.GetDeadline(ctx))
	defer cancel()
	var peerFailures map[ledger.NodeID]string
	var probes sync.WaitGroup
	if step == standby.StepInspect {
		probes.Go(func() { peerFailures = s.probePeers(stepContext) })
	}
	err = current.UseReplica(func() (err error) {
		report, err = current.Follower.ExecuteStep(stepContext, step, request, proof)
		return err
	})
	if probes.Wait(); err == nil {
		report.PeerFailures = peerFailures
	}
	return report, err
}

// ReadBackupFrames implements service.BackupBackend. The other methods of that and of service.MemberBackend need the voters.
func (s *standbyNode) ReadBackupFrames(ctx context.Context, first ledger.Version, maxBytes int) ([]byte, error) {
	return s.backups.ReadBackupFrames(ctx, first, maxBytes)
}

func (*standbyNode) PlanBackup(context.Context, ledger.ClusterVersion, archive.SnapshotSelection) (*archive.BackupPlan, error) {
	return nil, errStandby
}

func (*standbyNode) ReadBackupFile(context.Context, string, int64, int) ([]byte, error) {
	return nil, errStandby
}

func (*standbyNode) ReadBackupStatement(context.Context, ledger.NodeID, cluster.LogIndex) ([]byte, error) {
	return nil, errStandby
}

func (*standbyNode) CompleteBackup(context.Context, ledger.Version) (*cluster.BackupStatus, error) {
	return nil, errStandby
}

func (*standbyNode) ListMembers(context.Context) (service.MemberList, error) {
	return service.MemberList{}, errStandby
}

func (*standbyNode) ValidateAddresses(ledger.Node) error {
	return nil
}

func (*standbyNode) ChangeMembers(context.Context, membership.Change) (service.MemberList, error) {
	return service.MemberList{}, errStandby
}

func (*standbyNode) GetRejoinPlan(context.Context, string) (cluster.RejoinPlan, []transaction.Item, error) {
	return cluster.RejoinPlan{}, nil, errStandby
}

func (*standbyNode) ListLoggedAdmins(context.Context) []transaction.Item {
	return nil
}

func (*standbyNode) ConfirmDisks(context.Context, cluster.RejoinPlan) (cluster.RejoinPlan, error) {
	return cluster.RejoinPlan{}, errStandby
}
