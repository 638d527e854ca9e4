package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	lagSampleInterval = 200 * time.Millisecond
	// A node measures its own lag within nodeLagDelay of a commit.
	nodeLagDelay = time.Second
)

// archiveLagMeter measures, from outside the nodes, the age of the oldest committed
// version that no node reports as restorable. Unlike a node's own figure, it outlasts restarts.
type archiveLagMeter struct {
	mutex             sync.Mutex
	restorableVersion ledger.Version
	// commits ascend, and are all after restorableVersion.
	commits    []observedCommit
	lastCommit observedCommit
	peakLag    time.Duration
}

type observedCommit struct {
	version    ledger.Version
	observedAt time.Time
}

// addStatus takes one node's versions, and whether that node has records to archive.
func (m *archiveLagMeter) addStatus(now time.Time, committed, restorable ledger.Version, hasBacklog bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if committed > m.lastCommit.version {
		m.lastCommit = observedCommit{committed, now}
		m.commits = append(m.commits, m.lastCommit)
	}
	if len(m.commits) > 0 {
		m.peakLag = max(m.peakLag, now.Sub(m.commits[0].observedAt))
	}
	// An idle ledger may end with system records, which are archived with the next transaction.
	if !hasBacklog && restorable >= m.restorableVersion && committed == m.lastCommit.version && now.Sub(m.lastCommit.observedAt) > nodeLagDelay {
		m.commits = nil
	}
	m.restorableVersion = max(m.restorableVersion, restorable)
	m.commits = slices.DeleteFunc(m.commits, func(commit observedCommit) bool { return commit.version <= m.restorableVersion })
}

// archiveEndFinder lists the archive of nodes that accept the loss of every chunk, as in a soak. Those report no restorable version.
type archiveEndFinder struct {
	archive       *archive.Archive
	sealedVersion ledger.Version
}

// findLastVersion returns an earlier version if a listing fails.
func (f *archiveEndFinder) findLastVersion(ctx context.Context) (lastVersion ledger.Version) {
	// An increment is deleted after its chunk appears, so the increments are listed first.
	if increments, _ := f.archive.ListIncrementsAsTails(ctx, f.sealedVersion); len(increments) > 0 {
		lastVersion = increments[len(increments)-1].LastVersion
	}
	for stored := range f.archive.IterateChunks(ctx, f.sealedVersion+1) {
		f.sealedVersion = max(f.sealedVersion, stored.Name.LastVersion)
	}
	return max(lastVersion, f.sealedVersion)
}

// sampleArchiveLag polls every node until stopSampling, which returns the highest lag.
func sampleArchiveLag(ctx context.Context, cluster *localcluster.Cluster) (stopSampling func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var meter archiveLagMeter
	var samplers sync.WaitGroup
	for _, node := range cluster.Nodes {
		samplers.Go(func() {
			httpClient := localcluster.NewHTTPClient(node.GetClientOptions(), true)
			defer httpClient.CloseIdleConnections()
			finder := archiveEndFinder{archive: cluster.Archive.Archive}
			for timing.SleepContext(ctx, lagSampleInterval) {
				if status, err := node.FetchStatus(ctx, httpClient); err == nil && status.Archive != nil {
					if acceptsFutureLoss(status.Archive.Alarms) {
						status.Archive.RestorableVersion = finder.findLastVersion(ctx)
					}
					meter.addStatus(time.Now(), status.Committed.Version, status.Archive.RestorableVersion, status.Archive.LagSeconds > 0)
				}
			}
		})
	}
	return func() time.Duration {
		cancel()
		samplers.Wait()
		return meter.peakLag
	}
}
