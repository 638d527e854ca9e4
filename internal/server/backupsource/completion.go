package backupsource

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	backupCompletionFormatVersion = 1
	// A node asks its peers after firstExchangeDelay, and doubles that up to maxExchangeDelay.
	firstExchangeDelay = 250 * time.Millisecond
	maxExchangeDelay   = 5 * time.Minute
	exchangeTimeout    = time.Second
)

// backupCompletion is the last verified backup. It is no ledger record, which a restored
// cluster would inherit without having a backup. The members store and exchange it instead.
type backupCompletion struct {
	FormatVersion int `json:"format_version"`
	// Sequence orders the completions, so that a wrong clock affects only one of them.
	Sequence uint64 `json:"sequence"`
	cluster.BackupStatus
}

func (c *backupCompletion) supersedes(other *backupCompletion) bool {
	return c.FormatVersion == backupCompletionFormatVersion && cmp.Or(cmp.Compare(c.Sequence, other.Sequence), c.CompletedAt.Compare(other.CompletedAt)) > 0
}

func (s *Service) getCompletionPath() string {
	return s.Disk.GetPath(datadir.BackupCompletionFileName)
}

// loadCompletion leaves a missing or damaged file to the next exchange.
func (s *Service) loadCompletion() {
	stored := &backupCompletion{}
	if content, err := os.ReadFile(s.getCompletionPath()); err != nil || checkedjson.Unmarshal(content, stored) != nil {
		stored = &backupCompletion{}
	}
	s.completion.Store(stored)
}

// GetStatus returns nil before the first backup.
func (s *Service) GetStatus() *cluster.BackupStatus {
	if known := s.completion.Load(); known.Sequence != 0 {
		return &known.BackupStatus
	}
	return nil
}

// NewTimestampGauge returns the metric of the last verified backup.
func (s *Service) NewTimestampGauge() prometheus.Collector {
	return metric.NewGauge("backup_timestamp_seconds", "Unix time at which the last verified backup completed, or 0.", func() float64 {
		if status := s.GetStatus(); status != nil {
			return float64(status.CompletedAt.Unix())
		}
		return 0
	})
}

func (s *Service) mergeCompletion(offered *backupCompletion) error {
	s.completionMutex.Lock()
	defer s.completionMutex.Unlock()
	if !offered.supersedes(s.completion.Load()) {
		return nil
	}
	content, err := checkedjson.Marshal(offered)
	if err == nil {
		err = durable.ReplaceFile(s.Disk.FS, s.getCompletionPath(), content)
	}
	if err == nil {
		s.completion.Store(offered)
	}
	return err
}

// mergeEncodedCompletion takes a peer's completion, and returns the newest one.
func (s *Service) mergeEncodedCompletion(content []byte) *backupCompletion {
	offered := &backupCompletion{}
	err := json.Unmarshal(content, offered)
	if err == nil {
		err = s.mergeCompletion(offered)
	}
	if err != nil {
		s.Logger.Warn("the time of the last backup was not recorded", "error", err)
	}
	return s.completion.Load()
}

// exchangeCompletions leaves an unreachable peer to a later exchange.
func (s *Service) exchangeCompletions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	// The value was decoded or encoded before.
	known, _ := json.Marshal(s.completion.Load())
	var requests sync.WaitGroup
	for _, member := range s.Peers.ListStatuses() {
		if member.ID == s.Config.NodeID || member.MaxClusterVersion == 0 {
			continue
		}
		requests.Go(func() {
			if content, err := s.requestFromPeer(ctx, member.ID, backupCompletionPath, http.Header{backupCompletionHeader: {string(known)}}); err == nil {
				s.mergeEncodedCompletion(content)
			}
		})
	}
	requests.Wait()
}

// PollCompletions learns of the backups that this node missed.
func (s *Service) PollCompletions(ctx context.Context) {
	for roundCount := 0; timing.SleepContext(ctx, timing.ComputeBackoff(firstExchangeDelay, maxExchangeDelay, roundCount)); roundCount++ {
		s.exchangeCompletions(ctx)
	}
}

// CompleteBackup implements service.BackupBackend.
func (s *Service) CompleteBackup(ctx context.Context, version ledger.Version) (*cluster.BackupStatus, error) {
	current, err := s.Replicas.GetInstance()
	if err == nil {
		err = current.WaitForVersion(ctx, version)
	}
	if err != nil {
		return nil, err
	}
	release, err := admission.AdmitPeerRequests(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	s.exchangeCompletions(ctx)
	completion := &backupCompletion{backupCompletionFormatVersion, s.completion.Load().Sequence + 1, cluster.BackupStatus{Version: version, CompletedAt: time.Now().UTC()}}
	if err := s.mergeCompletion(completion); err != nil {
		return nil, fmt.Errorf("%w: %s", cluster.ErrUnavailable, err.Error())
	}
	s.exchangeCompletions(ctx)
	return &completion.BackupStatus, nil
}
