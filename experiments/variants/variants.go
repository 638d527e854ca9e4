package main

import (
	"embed"
	"fmt"
	"path"
	"slices"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

// addedFiles compile only inside the product's packages.
//
//go:embed _files/*.go
var addedFiles embed.FS

// variant is one change to the product.
type variant struct {
	name, description string
	replacements      []overlay.Replacement
	// addedPath is where the file of the same name in _files is added. It may be empty.
	addedPath string
}

const (
	sequencerPath   = "internal/replication/sequencer/sequencer.go"
	speculationPath = "internal/replication/sequencer/speculation.go"
	stepPath        = "internal/storage/engine/step.go"
	pollerPath      = "internal/base/reactor/poller_linux.go"
	reactorPath     = "internal/base/reactor/reactor.go"
	taskPath        = "internal/base/reactor/task.go"
	plainPath       = "internal/testkit/bench/plain.go"
	applyPath       = "internal/replication/replica/apply.go"
	useDirectFile   = "if err == nil && category == walCategory { return openDirect(name, file), nil }"
	filesPath       = "internal/base/host/files_linux.go"
	processPath     = "internal/base/host/process.go"
)

var variants = []variant{
	newLockVariant("lock-per-entry", "a fence mutex, held for each request",
		insertAfter("internal/replication/sequencer/evaluate.go", "evaluateNextRequest(builder *batchBuilder) {", lockFence)),
	newLockVariant("lock-per-batch", "a fence mutex, held for each batch",
		insertAfter(sequencerPath, "proposeBatch(now time.Time, wallTime ledger.Timestamp) (isSplit bool, _ error) {", lockFence)),
	newEditVariant("no-fingerprints", "tables have no fingerprints in memory", "internal/storage/engine/resident_fingerprints.go", "s.budgetBytes.Load() <= 0", "s.budgetBytes.Load() >= 0"),
	newEditVariant("no-verified-blocks", "every read of a block uses the hash tree", "internal/storage/engine/block_digest.go", "if tail == nil {", "if tail == nil || offset >= 0 {"),
	newEditVariant("no-direct-reads", "lookups request their blocks into the page cache, and threads wait for them (Linux)", "internal/base/diskread/file_linux.go", "if getQueue() == nil {", "if f != nil {"),
	newEditVariant("starved-drops-entries", "a follower without enough CPU time stops replicating", "internal/replication/consensus/inbound.go", "if report.RequestsElection() && n.state.LeaderID == 0",
		"if message.GetType() == raftpb.MsgApp && n.detector.IsStarved() { n.detector.RecordMessage(peerID, term, report); return nil }\nif report.RequestsElection() && n.state.LeaderID == 0"),
	{
		name: "yield-after-election", description: "background work yields for 200 ms after each change of the term",
		replacements: []overlay.Replacement{
			insertAfter("internal/replication/replica/loop.go", "r.reads.discardConfirmations()", "\nr.options.Store.Governor.RecordFailover()"),
			{
				Path: "internal/base/pacing/yield.go", Old: "// YieldToSyncs waits",
				New: "func (g *Governor) RecordFailover() { g.mutex.Lock(); defer g.mutex.Unlock(); g.congestion.failoverEndsAt = time.Now().Add(200 * time.Millisecond) }\n\n// YieldToSyncs waits",
			},
			insertAfter("internal/base/pacing/yield.go", "congestedUntil time.Time", "\nfailoverEndsAt time.Time"),
			{Path: "internal/base/pacing/yield.go", Old: "time.Until(g.congestion.congestedUntil)", New: "max(time.Until(g.congestion.congestedUntil), time.Until(g.congestion.failoverEndsAt))"},
		},
	},
	newBatchVariant(1),
	newBatchVariant(50),
	newBatchVariant(500),
	// 5,000 handoffs exceed the default byte limit.
	newBatchVariant(5000, overlay.Replacement{Path: sequencerPath, Old: "maxBatchBytes = ", New: "maxBatchBytes = 5<<20 + "}),
	newServerVariant("net-http", "net/http", "serveWithNetHTTP"),
	newServerVariant("fasthttp", "fasthttp", "serveWithFastHTTP"),
	{
		name: "encoding-json", description: "encoding/json decodes POST /v1/transactions",
		addedPath: "internal/server/httpapi/encoding_json.go",
		replacements: []overlay.Replacement{
			{Path: "internal/server/httpapi/writes.go", Old: ".decodeTransaction(", New: ".unmarshalTransaction("},
		},
	},
	{
		name: "staggered-flush", description: "replicas take turns to write a snapshot delta",
		addedPath: "internal/replication/replica/flush_timing.go",
		replacements: []overlay.Replacement{
			{Path: applyPath, Old: "r.scheduleFlush(flush)", New: "r.addFlushPoint(flush)"},
			insertAfter(applyPath, "completeApply(result *applyResult) {", "r.flushTimer.idleAt = r.now.Add(flushIdleDelay)"),
			insertAfter("internal/replication/replica/loop.go", "r.advanceLedgerWrites()", "r.advanceFlushTimer()"),
			insertAfter("internal/replication/replica/replica.go", "type Replica struct {", "flushTimer flushTimer"),
		},
	},
	{
		name: "leader-direct", description: "responses name the leader, and the plain driver's terminals move to it",
		addedPath: "internal/testkit/bench/follow_leader.go",
		replacements: []overlay.Replacement{
			insertAfter("internal/model/cluster/stream_type.go", "package cluster", "import \"sync/atomic\"\nvar KnownLeaderID atomic.Int64"),
			insertAfter("internal/server/instance/instance.go", "status := i.Replica.GetStatus()", "cluster.KnownLeaderID.Store(int64(status.LeaderID))"),
			insertAfter("internal/server/httpapi/writes.go", "package httpapi", `import ("strconv"; "hubbard.example/ledgerkv/internal/model/cluster")`),
			insertAfter("internal/server/httpapi/writes.go", "e.output.writeResult(request.Writes, result)",
				`e.response.AddField("Ledger-Leader-Id", strconv.FormatInt(cluster.KnownLeaderID.Load(), 10))`),
			insertAfter(plainPath, "type plainConnection struct {", "nodeAddresses []string"),
			insertAfter(plainPath, "connection := &plainConnection{", "nodeAddresses: d.addresses,"),
			{Path: plainPath, Old: "return c.route.failureCount, nil", New: "c.followLeader(); return c.route.failureCount, nil"},
		},
	},
	newEditVariant("pipeline-1", "one partial batch in flight", sequencerPath, "pipelineDepth = ", "pipelineDepth = 1 // "),
	newEditVariant("pipeline-64", "propose at once, without waiting for a commit", sequencerPath, "pipelineDepth = ", "pipelineDepth = 64 // "),
	{
		name: "open-batch", description: "requests are evaluated while the previous batch replicates",
		addedPath: "internal/replication/sequencer/open_batch.go",
		replacements: []overlay.Replacement{
			insertAfter(speculationPath, "type speculation struct {", "hasOpenBatch bool"),
			insertAfter(speculationPath, "hasWork(wallTime ledger.Timestamp) bool {", "if s.hasOpenBatch { return true }"),
			insertAfter(sequencerPath, "readyCount < MaxBatchRecords && now.Before(dueAt) {", "s.evaluateAhead(wallTime)"),
			{Path: sequencerPath, Old: "state.startBatch(s.options.Genesis, s.fence.Term, wallTime)", New: "s.closeBatch(wallTime)"},
		},
	},
	{
		name: "direct-wal", description: "WAL writes bypass the page cache (Linux)",
		addedPath: "internal/base/host/direct_linux.go",
		replacements: []overlay.Replacement{
			insertAfter(filesPath, "f.FS.Create(name, category)", useDirectFile),
			insertAfter(filesPath, "f.FS.OpenReadWrite(name, category, options...)", useDirectFile),
		},
	},
	newEditVariant("unpaced-writes", "tables are written back as Pebble chooses", filesPath, "f.writtenBytes += int64(count)", ""),
	{
		name: "deferred-clients", description: "client sockets are read together, every 0.6 ms (Linux)",
		addedPath:    "internal/base/reactor/deferred_linux.go",
		replacements: []overlay.Replacement{{Path: pollerPath, Old: "EpollCtl(p.descriptor,", New: "EpollCtl(p.selectInstance(handler),"}},
	},
	{
		name: "goroutines", description: "every task of the reactor is a goroutine, and sockets stay in the runtime's poller (Linux)",
		addedPath: "internal/base/reactor/goroutines_linux.go",
		replacements: []overlay.Replacement{
			insertAfter(taskPath, "type Task struct {", "wakeUps chan struct{}"),
			insertAfter(taskPath, "run func(*Task)) *Task {", "return newGoroutineTask(run)"),
			insertAfter(taskPath, "func (t *Task) Wake() {", "t.wakeGoroutine(); return"),
			insertAfter("internal/base/reactor/socket.go", "Register(onPeerClose func(isReset bool)) {", "return"),
			insertAfter("internal/base/reactor/alarm.go", "func NewAlarm(task *Task) *Alarm {", "return openGoroutineAlarm(task)"),
			insertAfter("internal/base/reactor/signal_linux.go", "(descriptor int, err error) {", "return openGoroutineSignal(task)"),
		},
	},
	{
		name: "gated-clients", description: "a client's request wakes no worker while another is active (Linux)",
		addedPath: "internal/base/reactor/gate_linux.go",
		replacements: []overlay.Replacement{
			insertAfter(pollerPath, "type poller struct {", "gate gate"),
			insertAfter(pollerPath, "handlers: map[int32]eventHandler{}}", "_ = p.gate.addToPoller(descriptor)"),
			insertAfter(pollerPath, "p.notifyHandlers(events)", "if slices.ContainsFunc(events, isGateEvent) { defer p.dispatchGateEvents(buffer) }"),
			{Path: pollerPath, Old: "EpollCtl(p.descriptor,", New: "EpollCtl(p.selectGatedInstance(handler),"},
			insertAfter(reactorPath, "func (r *reactor) unlockMutex() {", "r.decideGateLocked(); defer r.poller.gate.applyDecision()"),
			insertAfter(reactorPath, "r.runQueueLocked(w, Background)", "r.pollClosedGateLocked(w)"),
		},
	},
	{
		name: "collection-wait", description: "waiting workers keep their processors during a collection (Linux)",
		addedPath: "internal/base/reactor/collection_wait_linux.go",
		replacements: []overlay.Replacement{
			{Path: reactorPath, Old: "r.poller.waitForEvents(&w.events, stallTimeout)", New: "if writeBarrier.enabled { r.waitWithProcessor(w) } else { r.poller.waitForEvents(&w.events, stallTimeout) }"},
			{Path: reactorPath, Old: "hasTimedOut = w.events.isEmpty()", New: "hasTimedOut = w.events.isEmpty() && !writeBarrier.enabled"},
		},
	},
	newEditVariant("small-pages", "no huge pages for the heap", processPath, "adviseHugePages(heapBudgetBytes)", ""),
	{
		name: "timer-slack", description: "24 threads set a timer slack of 1 µs (Linux)",
		addedPath:    "internal/base/host/slack_linux.go",
		replacements: []overlay.Replacement{insertAfter(processPath, "go watchProcess()", "reduceTimerSlack()")},
	},
	newEditVariant("narrow-tiers", "a compaction never merges more than 32 runs", "internal/storage/engine/policy.go", "WideRunsPerTier: 128,", ""),
	{
		name: "small-upper-steps", description: "the upper tiers of a large store keep small steps, and a step ends early for a waiting tier",
		addedPath: "internal/storage/engine/small_upper_steps.go",
		replacements: []overlay.Replacement{
			insertAfter("internal/storage/engine/engine.go", "type Engine struct {", "hasWaitingStep atomic.Bool"),
			insertAfter(stepPath, "planStep() *step {", "e.hasWaitingStep.Store(false)"),
			insertAfter(stepPath, "would otherwise starve this one.", "e.hasWaitingStep.Store(true)"),
			insertAfter(stepPath, "current.getStepBytes(shape), e.allocateNumber()", "if !next.mergesIntoBottom { next.limitBytes = current.getTierStepBytes(shape, tierIndex) }"),
			{Path: stepPath, Old: "current.computePacedBytes(shape, plan, state.creditBytes)", New: "e.computeTierPacedBytes(tierIndex, plan)"},
			{Path: stepPath, Old: "if inputBytes < s.limitBytes ||", New: "if inputBytes < s.limitBytes && bytes.Compare(key, s.keys.Start) > 0 { return inputBytes >= 2*s.engine.options.Shape.StepBytes && s.engine.hasWaitingStep.Load() } else if"},
		},
	},
	newEditVariant("all-processors", "GOMAXPROCS is not limited", processPath, "LimitProcessors(serverProcessorCount)", ""),
}

func newEditVariant(name, description, filePath, oldText, newText string) variant {
	return variant{name: name, description: description, replacements: []overlay.Replacement{{Path: filePath, Old: oldText, New: newText}}}
}

func newServerVariant(name, library, method string) variant {
	return variant{name: name, description: library + " serves POST /v1/transactions", addedPath: "internal/server/httpapi/library_servers.go", replacements: []overlay.Replacement{
		insertAfter("internal/server/httpapi/connection.go", "c.WaitForRequest(s.limits.idleTimeout) {", "if c.startsWithTransaction() { s."+method+"(c); return }"),
	}}
}

const lockFence = "s.fenceMutex.Lock(); defer s.fenceMutex.Unlock()"

func insertAfter(filePath, anchor, line string) overlay.Replacement {
	return overlay.Replacement{Path: filePath, Old: anchor, New: anchor + "\n" + line}
}

// newLockVariant shares one mutex between evaluation, rollback and every prefetch read.
func newLockVariant(name, description string, lockEvaluation overlay.Replacement) variant {
	return variant{name: name, description: description, addedPath: "internal/replication/sequencer/fence_lock.go", replacements: []overlay.Replacement{
		insertAfter(sequencerPath, "type Sequencer struct {", "fenceLock"),
		insertAfter(sequencerPath, "RollBack(term ledger.Term) {", lockFence),
		{Path: "internal/replication/sequencer/prefetch.go", Old: "s.options.Committed", New: "fencedReader{s, attempt.fence}"},
		lockEvaluation,
	}}
}

func newBatchVariant(recordCount int, others ...overlay.Replacement) variant {
	return variant{
		name: fmt.Sprint("batch-", recordCount), description: fmt.Sprintf("at most %d records per Raft entry", recordCount),
		// The comment marker disables the product's own value, whatever it is.
		replacements: append(others, overlay.Replacement{Path: sequencerPath, Old: "MaxBatchRecords = ", New: fmt.Sprintf("MaxBatchRecords = %d // ", recordCount)}),
	}
}

// combineVariants returns the patch that applies all the named variants.
func combineVariants(names []string) (overlay.Patch, error) {
	patch := overlay.Patch{AddedFiles: map[string]string{}}
	// owners maps each anchor to the variant that changes it.
	owners := map[[2]string]string{}
	for _, name := range names {
		index := slices.IndexFunc(variants, func(candidate variant) bool { return candidate.name == name })
		if index < 0 {
			return patch, fmt.Errorf("variant %q is unknown; --help lists the variants", name)
		}
		selected := variants[index]
		for _, replacement := range selected.replacements {
			anchor := [2]string{replacement.Path, replacement.Old}
			if owner, isTaken := owners[anchor]; isTaken {
				return patch, fmt.Errorf("variants %s and %s both change %q in %s", owner, name, replacement.Old, replacement.Path)
			}
			owners[anchor] = name
		}
		patch.Replacements = append(patch.Replacements, selected.replacements...)
		if selected.addedPath != "" {
			content, err := addedFiles.ReadFile("_files/" + path.Base(selected.addedPath))
			if err != nil {
				return patch, fmt.Errorf("variant %s: %w", name, err)
			}
			patch.AddedFiles[selected.addedPath] = string(content)
		}
	}
	return patch, nil
}
