// Package simulation runs the production replica code of a whole cluster on one
// goroutine, in simulated time, under a seeded scheduler.
//
// A test either scripts one interleaving on a Cluster, or lets RunSeed draw a
// configuration, a workload and faults. Every step is reported to the reference
// model in package checker, and CheckInvariants ends a run.
//
// Invariant: a run depends only on its Config and its script. Tasks and rounds
// interleave as whole steps; only a crash can fall inside one.
package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/testkit/simulation/checker"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// WaitTimeout is the simulated time after which RunUntil fails.
const WaitTimeout = 10 * time.Second

// startTime is the origin of simulated time, on every clock.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Reporter is the part of testing.TB that a Cluster uses. Fatalf must not return.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// Config describes a cluster. A zero field selects a default that suits a script.
type Config struct {
	Seed             uint64
	NodeCount        int
	ChunkSizeBytes   int64
	SnapshotInterval ledger.Version
	// ClusterVersion is that of the genesis record.
	ClusterVersion ledger.ClusterVersion

	FlushBytes           int
	WALSegmentBytes      int64
	WALCacheBytes        int
	WALRetentionBytes    int64
	WALRetentionDuration time.Duration
	// LacksSpaceForWAL keeps every WAL within WALRetentionBytes.
	LacksSpaceForWAL bool
	RequestLimits    requesttable.Limits

	// Sites, unless nil, adds its links to NetworkLatency until HealFaults. It also gives the default of NodeCount.
	Sites *sitenet.Topology
	// LabelsSites gives each node the label of its site. Otherwise the nodes infer their sites from round trips.
	LabelsSites bool
	// PreferredLeaderID, unless 0, has a higher leader priority than the other nodes.
	PreferredLeaderID ledger.NodeID
	// Latencies are means. Each sample is between a half and one and a half of its mean.
	NetworkLatency time.Duration
	DiskLatency    time.Duration
	TaskLatency    time.Duration
	// TimerDelay is how late the timer of the loop fires.
	TimerDelay time.Duration
	// MaxContactInterval, unless zero, gives the failure detector the timing of a busy cluster.
	MaxContactInterval time.Duration
	// HostContention is the result of host.GetContention on every node.
	HostContention float64
	// SpikeProbability is the share of samples that are up to 100 times longer.
	SpikeProbability float64
	// UnsyncedSurvivalProbability is the share of unsynced sectors that a power loss keeps.
	UnsyncedSurvivalProbability float64

	// MaxMessageCount, unless zero, fails a run whose nodes exchange messages without end.
	MaxMessageCount int
	// Trace, unless nil, receives one line per step.
	Trace io.Writer
}

func (c *Config) applyDefaults() {
	c.ClusterVersion = cmp.Or(c.ClusterVersion, ledger.MaxClusterVersion)
	if c.Sites != nil {
		c.NodeCount = cmp.Or(c.NodeCount, len(c.Sites.NodeSites))
	}
	c.NodeCount = cmp.Or(c.NodeCount, 5)
	c.ChunkSizeBytes = cmp.Or(c.ChunkSizeBytes, 4<<10)
	c.SnapshotInterval = cmp.Or(c.SnapshotInterval, 1000)
	c.WALSegmentBytes = cmp.Or(c.WALSegmentBytes, 32<<10)
	c.WALRetentionBytes = cmp.Or(c.WALRetentionBytes, 64<<20)
	c.NetworkLatency = cmp.Or(c.NetworkLatency, 200*time.Microsecond)
	c.DiskLatency = cmp.Or(c.DiskLatency, 500*time.Microsecond)
	c.TaskLatency = cmp.Or(c.TaskLatency, 50*time.Microsecond)
}

// Coverage counts, by name, the events that a run reached.
type Coverage map[string]int

// Cluster is a simulated cluster. Nothing runs except during RunFor, RunUntil
// and the methods that say that they wait.
type Cluster struct {
	// Nodes is in ID order, and lacks the nodes that have learned of their removal.
	Nodes    []*Node
	Genesis  *ledger.Genesis
	Checker  *checker.Checker
	Coverage Coverage
	// Lookups is shared by all nodes.
	Lookups lookup.Counters

	// maxWallClockOffset is the highest offset that any node's clock has had.
	maxWallClockOffset time.Duration

	// allNodes[i] has node ID i+1.
	allNodes []*Node
	reporter Reporter
	config   Config
	random   *rand.Rand
	timeline timeline
	// waitTimeout is WaitTimeout, unless the latencies are long.
	waitTimeout time.Duration
	network     network
	// failure is the first broken invariant.
	failure   error
	traceHash *xxhash.Digest

	// crashed holds the processes that died during the current step.
	crashed        []*process
	maxCommitIndex cluster.LogIndex
	anonymousCount int
	// manifests holds the first copy of each snapshot manifest.
	manifests map[ledger.Version][]byte
	// savedMinVersions holds Node.minVersion, which belongs to the disk, for each result of SaveDisk.
	savedMinVersions map[*memdisk.Disk]ledger.ClusterVersion
}

// NewCluster returns a cluster whose nodes have just started on empty disks.
func NewCluster(reporter Reporter, config Config) *Cluster {
	config.applyDefaults()
	c := &Cluster{
		Coverage:    Coverage{},
		reporter:    reporter,
		config:      config,
		waitTimeout: WaitTimeout,
		random:      rand.New(rand.NewPCG(config.Seed, 0)),
		traceHash:   xxhash.New(),
		manifests:   map[ledger.Version][]byte{},

		savedMinVersions: map[*memdisk.Disk]ledger.ClusterVersion{},
	}
	c.network = network{cluster: c, deliveryAt: map[streamKey]time.Duration{}, changesByLogEnd: map[cluster.LogPosition]changeIndexes{}}
	if config.Sites != nil {
		c.network.sites, c.network.siteStreams = sitenet.NewNetwork(config.Sites, config.Seed), map[streamKey]*siteStream{}
		c.network.sites.ApplyConditions()
	}
	reporter.Cleanup(c.closeProcesses)
	if err := c.createNodes(); err != nil {
		reporter.Fatalf("create the cluster: %v", err)
	}
	for _, node := range c.Nodes {
		node.StartProcess()
	}
	return c
}

func (c *Cluster) createNodes() error {
	memberIDs := make([]ledger.NodeID, c.config.NodeCount)
	for index := range memberIDs {
		memberIDs[index] = ledger.NodeID(index + 1)
	}
	genesis, signerKeys, err := ledger.NewGenesis("simulation", c.config.ChunkSizeBytes, c.config.SnapshotInterval, memberIDs,
		ledger.Timestamp(startTime.UnixMicro()), rand.NewChaCha8([32]byte{}))
	if err != nil {
		return err
	}
	genesis.FormatVersion, c.Genesis = int(c.config.ClusterVersion), genesis
	for _, id := range memberIDs {
		node := &Node{ID: id, cluster: c, disk: memdisk.New(), volatileDisk: memdisk.New(), configured: genesis.GetMembership(), lacksPromises: true}
		if node.signer, err = ledger.NewSigner(genesis, signerKeys[id]); err != nil {
			return err
		}
		c.allNodes, c.Nodes = append(c.allNodes, node), append(c.Nodes, node)
	}
	if c.Checker, err = checker.New(genesis); err == nil {
		c.Checker.DeactivatesClients = c.config.RequestLimits != requesttable.Limits{}
		c.Checker.GetTrueTime = func() ledger.Timestamp { return ledger.NewTimestamp(c.GetTime()) }
		c.Checker.GetMinRetainedDate = func() ledger.Timestamp {
			return ledger.Timestamp(c.GetTime().Add(c.maxWallClockOffset - c.config.RequestLimits.DatedLifetime).UnixMicro())
		}
	}
	return err
}

func (c *Cluster) closeProcesses() {
	for _, node := range c.Nodes {
		if node.process != nil {
			c.crashed, node.process = append(c.crashed, node.process), nil
		}
	}
	c.releaseCrashedProcesses()
}

func (c *Cluster) releaseCrashedProcesses() {
	for _, crashed := range c.crashed {
		crashed.releaseResources()
	}
	c.crashed = nil
}

// GetNode returns the node with the given ID, from 1.
func (c *Cluster) GetNode(id ledger.NodeID) *Node {
	return c.allNodes[id-1]
}

// GetOtherNodes returns, in ID order, every node that is not in excluded.
func (c *Cluster) GetOtherNodes(excluded ...*Node) []*Node {
	return c.selectNodes(func(node *Node) bool { return !containsID(excluded, node.ID) })
}

func (c *Cluster) selectNodes(isSelected func(*Node) bool) (nodes []*Node) {
	for _, node := range c.Nodes {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetLeader returns the node that believes it leads in the highest term, or nil.
func (c *Cluster) GetLeader() (leader *Node) {
	for _, node := range c.Nodes {
		if node.IsLeader() && (leader == nil || node.GetStatus().Term > leader.GetStatus().Term) {
			leader = node
		}
	}
	return leader
}

// GetTime returns the monotonic simulated time.
func (c *Cluster) GetTime() time.Time {
	return startTime.Add(c.timeline.now)
}

// GetTraceHash returns a hash of every step and message so far.
func (c *Cluster) GetTraceHash() uint64 {
	return c.traceHash.Sum64()
}

// RunFor advances simulated time by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	c.reporter.Helper()
	c.RunUntilOrTimeout(duration, func() bool { return false })
}

// RunUntil runs until isMet, which it tests after every step. It fails the test
// after WaitTimeout. description completes the phrase "waiting until".
func (c *Cluster) RunUntil(description string, isMet func() bool) {
	c.reporter.Helper()
	if !c.RunUntilOrTimeout(c.waitTimeout, isMet) {
		c.check(fmt.Errorf("timeout of %v while waiting until %s", c.waitTimeout, description))
		c.reportFailure()
	}
}

// RunUntilOrTimeout runs until isMet or for timeout, and returns the last result of isMet.
func (c *Cluster) RunUntilOrTimeout(timeout time.Duration, isMet func() bool) bool {
	c.reporter.Helper()
	deadline := c.timeline.now + timeout
	for {
		c.releaseCrashedProcesses()
		met := c.failure == nil && isMet()
		c.reportFailure()
		if met || !c.timeline.runNextStep(deadline) {
			return met
		}
	}
}

// check keeps the first error, which fails the test at the end of the step.
func (c *Cluster) check(err error) {
	if err != nil && c.failure == nil {
		c.failure = err
		c.trace("FAILURE: %v", err)
	}
}

func (c *Cluster) reportFailure() {
	if c.failure == nil {
		return
	}
	c.reporter.Helper()
	var nodes strings.Builder
	for _, node := range c.Nodes {
		fmt.Fprintf(&nodes, "\n  %s", node.describeState())
	}
	c.reporter.Fatalf("seed=%d time=%v: %v%s", c.config.Seed, c.timeline.now, c.failure, nodes.String())
}

func (c *Cluster) trace(format string, arguments ...any) {
	if c.config.Trace != nil {
		fmt.Fprintf(c.config.Trace, "%10.6f %s\n", c.timeline.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordEvent counts and traces an event that is rare enough to name.
func (c *Cluster) recordEvent(name string, subject any) {
	c.Coverage[name]++
	c.trace("* %s: %v", name, subject)
}

func (c *Cluster) drawLatency(mean time.Duration) time.Duration {
	const maxSpikeFactor = 100
	if c.random.Float64() < c.config.SpikeProbability {
		return mean + c.drawDuration(maxSpikeFactor*mean)
	}
	return mean/2 + c.drawDuration(mean)
}

// drawDuration returns a duration that is uniform in [0, limit].
func (c *Cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}
