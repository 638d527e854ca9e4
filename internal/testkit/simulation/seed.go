package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// faultPhaseDuration is the simulated time for which clients and faults are active.
	faultPhaseDuration = 1500 * time.Millisecond
	// maxSeedMessageCount is about thirty times the mean of a run.
	maxSeedMessageCount = 100_000
)

// smallRequestLimits deactivate clients by count, by outcomes and after a jump of the wall clock.
var smallRequestLimits = requesttable.Limits{IdleTimeout: 10 * time.Minute, MaxActiveClients: 4, MaxOutcomes: 60}

// SeedResult describes one random run.
type SeedResult struct {
	TraceHash uint64
	Coverage  Coverage
}

// RunSeed runs the configuration, workload and faults that seed selects, and
// then CheckInvariants. A panic in product code is returned as an error. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{})
}

// RunMembershipSeed is RunSeed with an operator who adds, replaces and removes members.
func RunMembershipSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{changesMembers: true})
}

// RunUpgradeSeed is RunSeed on a ledger of cluster version 1, with an operator who
// replaces binaries in both directions and finalizes. Every third seed also changes members.
func RunUpgradeSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{upgrades: true, changesMembers: seed%3 == 0})
}

// RunRebuildSeed is RunSeed with old chunks, a base and frequent disk losses, so that rebuilt nodes defer chunks.
func RunRebuildSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{replacesDisks: true, changesMembers: seed%4 == 0})
}

// RunFullDiskSeed is RunSeed with frequent power losses after which the former leader has a full disk.
func RunFullDiskSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{fillsDisks: true})
}

type operatorTasks struct{ usesSites, replacesDisks, fillsDisks, changesMembers, upgrades, runsOutboxes, expiresRows, expiresKeys, placesHolds bool }

func runSeed(seed uint64, trace io.Writer, tasks operatorTasks) (SeedResult, error) {
	return recoverSeedFailure(seed, func(reporter Reporter) SeedResult { return runSchedule(reporter, seed, trace, tasks) })
}

func recoverSeedFailure(seed uint64, run func(Reporter) SeedResult) (_ SeedResult, err error) {
	var reporter seedReporter
	defer func() {
		switch value := recover().(type) {
		case nil:
		case seedFailure:
			err = value.err
		default:
			// The panic may have left locks held, so the replicas stay open.
			err = fmt.Errorf("seed=%d: panic: %v\n%s", seed, value, debug.Stack())
			return
		}
		reporter.cleanup()
	}()
	return run(&reporter), nil
}

func runSchedule(reporter Reporter, seed uint64, trace io.Writer, tasks operatorTasks) SeedResult {
	random := rand.New(rand.NewPCG(seed, 1))
	config, clients := drawConfig(random), drawWorkloadConfig(random)
	config.Seed, config.Trace, config.MaxMessageCount = seed, trace, maxSeedMessageCount
	if clients.BulkCount > 0 {
		config.SnapshotInterval = max(config.SnapshotInterval, 200) * 3
	}
	if tasks.changesMembers {
		config.NodeCount, config.MaxMessageCount = drawElement(random, 1, 2, 3, 3, 3, 4, 5, 5, 5, 7), 3*maxSeedMessageCount
	}
	if tasks.usesSites {
		config.Sites, config.LabelsSites = drawTopology(random), seed%3 != 0
		if seed%5 == 0 {
			config.PreferredLeaderID = 3
		}
		config.NodeCount, config.MaxMessageCount = len(config.Sites.NodeSites), 3*maxSeedMessageCount
	}
	if tasks.upgrades {
		config.ClusterVersion = previousBuild.MaxClusterVersion
	}
	if tasks.expiresRows {
		config.RequestLimits, clients.DatesClientIDs, clients.ClientCount = expiryRequestLimits, true, clients.ClientCount+3
	}
	if clients.PlacesHolds, clients.ExpiresKeys = tasks.placesHolds, tasks.expiresKeys; tasks.expiresKeys {
		config.MaxMessageCount, clients.ClientCount = 4*maxSeedMessageCount, clients.ClientCount+2
	}
	if tasks.replacesDisks {
		config.ChunkSizeBytes, config.FlushBytes, config.WALRetentionBytes, config.WALSegmentBytes, clients.BulkCount = 1<<10, 1, 1, 8<<10, 0
	}
	// A generator of its own leaves the other draws of each seed as they are.
	config.TimerDelay = drawMultiple(rand.New(rand.NewPCG(seed, 2)), time.Millisecond, 0, 0, 0, 0, 1, 6, 15)
	if !tasks.upgrades {
		config.MaxContactInterval = drawMultiple(rand.New(rand.NewPCG(seed, 3)), time.Millisecond, 0, 0, 2)
	}
	if rand.New(rand.NewPCG(seed, 135)).IntN(4) == 0 {
		config.HostContention = 1
	}
	c := NewCluster(reporter, config)
	c.trace("* %+v %+v", config, clients)
	if random.IntN(8) != 0 {
		// Most runs spend no faults on the first start.
		c.WaitUntilReady()
	}

	for tasks.replacesDisks && c.Nodes[0].GetStatus().Applied <= snapshot.BaseIntervalFlushes+snapshot.BaseOverlapFlushes {
		c.commitOnEveryNode()
	}
	faults := &faultSchedule{
		cluster:      c,
		workload:     startWorkload(c, clients),
		faults:       drawFaults(random),
		meanInterval: drawMultiple(random, time.Millisecond, 25, 50, 50, 100),
		savedDisks:   map[*Node][]*memdisk.Disk{},
	}
	if tasks.replacesDisks {
		faults.faults = append(faults.faults, slices.Repeat([]fault{(*faultSchedule).loseDisk}, 1+len(faults.faults)/2)...)
	}
	if tasks.fillsDisks {
		faults.faults = append(faults.faults, slices.Repeat([]fault{(*faultSchedule).rebootWithFullDisk}, 1+len(faults.faults)/3)...)
	}
	if tasks.usesSites {
		// Elections and commits take longer between sites, and dense faults would allow few of them.
		faults.faults, faults.meanInterval = append(faults.faults, slices.Repeat(siteFaults, 1+len(faults.faults)/len(siteFaults)/2)...), 3*faults.meanInterval
	}
	faults.scheduleNextFault()
	if tasks.runsOutboxes {
		faults.workload.startOutboxes(1 + random.IntN(3))
	}
	if tasks.expiresRows {
		faults.workload.scheduleHorizonChange()
	}
	if tasks.expiresKeys {
		// A key expires only if a leader lasts for some commits, more than a second after its put.
		faults.meanInterval *= time.Duration(drawElement(random, 2, 4, 8))
		faults.workload.schedulePolicyChange()
		c.RunFor(retentionPhaseDuration)
	}
	if tasks.upgrades {
		faults.scheduleUpgradeStep(c.drawDuration(faultPhaseDuration / 2))
	}
	if tasks.changesMembers {
		// A change needs several commits in a row, which dense faults rarely allow.
		faults.meanInterval *= time.Duration(drawElement(random, 1, 2, 4))
		faults.operator.removals = map[ledger.NodeID]bool{}
		faults.scheduleNextChange(drawMultiple(random, time.Millisecond, 20, 50, 100))
		c.RunFor(faultPhaseDuration)
	}
	if tasks.usesSites {
		c.RunFor(2 * faultPhaseDuration)
	}
	c.RunFor(faultPhaseDuration)
	faults.stopped, faults.workload.stopped = true, true
	if tasks.upgrades {
		for _, node := range c.Nodes {
			node.ReplaceBinary(false)
		}
	}
	if tasks.changesMembers {
		faults.finishChanges()
	}
	if tasks.upgrades {
		c.finishUpgrade()
	}
	c.CheckInvariants()
	if tasks.expiresKeys {
		c.Coverage["key removed by a cut"], c.Coverage["write after a cut"] = c.Checker.RemovedKeyCount, c.Checker.WriteAfterCutCount
		c.checkKeysExpire()
	}
	for outcome := range lookup.OutcomeCount {
		c.Coverage["lookup "+outcome.String()] = int(c.Lookups[outcome].Load())
	}
	if tasks.expiresRows {
		c.Coverage["write after an expired delete"] = c.Checker.ExpiredLinkCount
	}
	return SeedResult{TraceHash: c.GetTraceHash(), Coverage: c.Coverage}
}

func drawConfig(random *rand.Rand) Config {
	return Config{
		NodeCount:                   drawElement(random, 1, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 7),
		ChunkSizeBytes:              drawElement[int64](random, 1, 4, 16) << 10,
		SnapshotInterval:            drawElement[ledger.Version](random, 20, 50, 100, 100, 1000) + ledger.Version(random.IntN(10)),
		FlushBytes:                  drawElement(random, 16, 64, 1024) << 10,
		WALSegmentBytes:             drawElement[int64](random, 8, 16, 32, 32) << 10,
		WALCacheBytes:               drawElement(random, 1, 4<<10, 1<<20),
		WALRetentionBytes:           drawElement[int64](random, 1, 128, 64<<10) << 10,
		RequestLimits:               drawElement(random, requesttable.Limits{}, requesttable.Limits{}, requesttable.Limits{}, smallRequestLimits),
		NetworkLatency:              drawMultiple(random, time.Microsecond, 50, 200, 200, 2000),
		DiskLatency:                 drawMultiple(random, time.Microsecond, 100, 500, 500, 3000),
		TaskLatency:                 drawMultiple(random, time.Microsecond, 20, 100, 300),
		SpikeProbability:            drawElement(random, 0, 0.001, 0.01),
		UnsyncedSurvivalProbability: drawElement(random, 0, 0.5, 0.9),
	}
}

func drawWorkloadConfig(random *rand.Rand) workloadConfig {
	config := workloadConfig{
		ClientCount:     1 + random.IntN(6),
		KeyCount:        drawElement(random, 2, 6, 20),
		MeanInterval:    drawMultiple(random, time.Millisecond, 10, 20, 40),
		MaxPaddingBytes: drawElement(random, 0, 40, 40, 1200),
	}
	if random.IntN(40) == 0 {
		config.BulkCount, config.MaxPaddingBytes = 3, 0
	}
	return config
}

// drawFaults enables a random subset, since one kind of fault can mask another.
func drawFaults(random *rand.Rand) []fault {
	share := drawElement(random, 0.25, 0.5, 1)
	enabled := slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return random.Float64() >= share })
	return append(enabled, drawElement(random, allFaults...), (*faultSchedule).forceElection)
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawMultiple(random *rand.Rand, unit time.Duration, factors ...int) time.Duration {
	return time.Duration(drawElement(random, factors...)) * unit
}

func shuffleElements[Element any](random *rand.Rand, elements []Element) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

// seedReporter implements Reporter outside a test's goroutine.
type seedReporter struct{ cleanup func() }

type seedFailure struct{ err error }

func (*seedReporter) Helper()                  {}
func (r *seedReporter) Cleanup(cleanup func()) { r.cleanup = cleanup }

func (*seedReporter) Fatalf(format string, arguments ...any) {
	panic(seedFailure{fmt.Errorf(format, arguments...)})
}
