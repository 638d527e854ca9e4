package watch

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// stepBytes of events are queued at a time, and then charged to the budget.
	stepBytes = 128 << 10
	// sendOverheadBytes take as long to copy as a wake-up and a system call.
	sendOverheadBytes = 16 << 10
)

var errStalled = fmt.Errorf("%w: unsent events have reached their limit, and this watcher is not reading", cluster.ErrOverloaded)

// readerGroup is the goroutines of a hub, from its first watcher until it has none.
type readerGroup struct {
	hub  *Hub
	ctx  context.Context
	stop context.CancelFunc
	// Separate readers keep a long replay from delaying a watcher that has just reconnected.
	// Only remote waits for the archive or a peer, so one that hangs delays no watcher of local records.
	recent, old, remote catchUpReader

	// livePaidAt is when the budget has covered the last charge of the live reader, which owns it.
	livePaidAt time.Time

	// Guarded by hub.mutex.
	liveVersion ledger.Version
	turnCount   uint64
	// firstLocalVersion is a copy of the source's, so that it is constant while a reader selects a batch.
	firstLocalVersion ledger.Version
}

type catchUpReader struct {
	signal chan struct{}
	// Every second batch belongs to a sweep, which has yet to serve the positions from sweepStart up to sweepEnd, exclusive.
	isSweepTurn          bool
	sweepStart, sweepEnd ledger.Version
}

func (r *catchUpReader) wake() {
	sendSignal(r.signal)
}

func startReaders(hub *Hub, liveVersion ledger.Version) *readerGroup {
	g := &readerGroup{hub: hub, liveVersion: liveVersion}
	g.recent.signal, g.old.signal, g.remote.signal = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	g.ctx, g.stop = context.WithCancel(context.Background())
	go g.followLedger(liveVersion)
	go g.serveLaggingWatchers(&g.recent)
	go g.serveLaggingWatchers(&g.old)
	go g.serveLaggingWatchers(&g.remote)
	go g.reportProgress()
	return g
}

// updateHub calls update under the hub's mutex, unless the group has stopped.
// A stopped group thus never affects the watchers of its successor.
func (g *readerGroup) updateHub(update func()) {
	g.hub.mutex.Lock()
	defer g.hub.mutex.Unlock()
	if g.ctx.Err() == nil {
		update()
	}
}

func (g *readerGroup) failWatchers(cause error, isSelected func(*Watcher) bool) {
	g.updateHub(func() { g.hub.removeWatchersLocked(cause, isSelected) })
}

func selectAll(*Watcher) bool {
	return true
}

// followLedger is the live reader.
func (g *readerGroup) followLedger(version ledger.Version) {
	hub, b := g.hub, newBatch()
	for g.ctx.Err() == nil {
		err := hub.source.WaitForVersion(version+1, time.Now().Add(hub.limits.ProgressInterval))
		if errors.Is(err, cluster.ErrTimeout) {
			continue
		}
		var frameBytes int
		if err == nil {
			frameBytes, err = g.deliverBatch(b, version+1, true)
		}
		if err != nil {
			g.failWatchers(err, selectAll)
			return
		}
		version = b.lastID.Version
		g.updateHub(func() {
			g.liveVersion = version
			for _, w := range hub.watchers {
				g.wakeForWatcherLocked(w)
			}
		})
		if frameBytes < hub.limits.ReadBytes/2 {
			time.Sleep(hub.limits.BatchInterval)
		}
	}
}

// getReaderLocked returns the catch-up reader that can serve w now, or nil.
func (g *readerGroup) getReaderLocked(w *Watcher) *catchUpReader {
	switch {
	case w.position.Version >= g.liveVersion || !g.hub.hasCapacityLocked(w):
		return nil
	case w.position.Version+1 < g.firstLocalVersion:
		return &g.remote
	case g.liveVersion-w.position.Version <= g.hub.limits.RecentVersions:
		return &g.recent
	default:
		return &g.old
	}
}

func (g *readerGroup) wakeForWatcherLocked(w *Watcher) {
	if reader := g.getReaderLocked(w); reader != nil {
		reader.wake()
	}
}

func (g *readerGroup) serveLaggingWatchers(reader *catchUpReader) {
	for b := newBatch(); g.ctx.Err() == nil; {
		var first ledger.Version
		g.updateHub(func() { first = g.selectFirstVersionLocked(reader) })
		if first == 0 {
			select {
			case <-reader.signal:
			case <-g.ctx.Done():
			}
			continue
		}
		if _, err := g.deliverBatch(b, first, false); err != nil {
			g.failWatchers(err, func(w *Watcher) bool { return w.position.Version+1 == first })
		}
		// Requests that became runnable during the batch need not wait for preemption.
		runtime.Gosched()
	}
}

// selectFirstVersionLocked returns the start of the reader's next batch, or 0.
// Watchers take turns, and each spends its turn on the lowest position shortly
// behind its own. Watchers that reconnect together thus converge on one scan;
// a scan for each would be slower than the ledger grows.
func (g *readerGroup) selectFirstVersionLocked(reader *catchUpReader) ledger.Version {
	g.firstLocalVersion = g.hub.source.GetFirstLocalVersion()
	var next *Watcher
	for _, w := range g.hub.watchers {
		switch owner := g.getReaderLocked(w); {
		case owner == reader && (next == nil || w.lastTurn < next.lastTurn):
			next = w
		case owner != reader && owner != nil:
			owner.wake() // The last batch may have moved w into its range.
		}
	}
	if next == nil {
		return 0
	}
	if reader.isSweepTurn = !reader.isSweepTurn; reader.isSweepTurn {
		return g.advanceSweepLocked(reader)
	}
	g.turnCount++
	next.lastTurn = g.turnCount
	lowest := next.position.Version
	for _, w := range g.hub.watchers {
		if version := w.position.Version; version < lowest && next.position.Version-version <= g.hub.limits.RecentVersions && g.getReaderLocked(w) == reader {
			lowest = version
		}
	}
	return lowest + 1
}

// advanceSweepLocked returns the start of the sweep's next batch; reader must have a watcher. A sweep never
// turns back, so watchers that keep starting behind it cannot starve those ahead.
func (g *readerGroup) advanceSweepLocked(reader *catchUpReader) ledger.Version {
	lowest, lowestAhead := g.liveVersion, reader.sweepEnd
	for _, w := range g.hub.watchers {
		if version := w.position.Version; g.getReaderLocked(w) == reader {
			if lowest = min(lowest, version); version >= reader.sweepStart {
				lowestAhead = min(lowestAhead, version)
			}
		}
	}
	if lowestAhead == reader.sweepEnd {
		lowestAhead, reader.sweepEnd = lowest, g.liveVersion
	}
	reader.sweepStart = lowestAhead + 1
	return reader.sweepStart
}

// deliverBatch reads from version first, which the ledger holds, and serves
// every watcher that it can. It returns the size of the frames, and sets b.lastID.
func (g *readerGroup) deliverBatch(b *batch, first ledger.Version, isLive bool) (frameBytes int, err error) {
	hub, startedAt := g.hub, time.Now()
	defer b.releaseEvents(hub)
	frames, err := hub.source.ReadFrames(first, hub.limits.ReadBytes)
	if err == nil {
		err = b.setFrames(first, frames)
	}
	if err != nil {
		return 0, err
	}
	hasBudget := !isLive || g.hasLiveBudget()
	g.updateHub(func() {
		for _, w := range hub.watchers {
			if b.continuesPosition(w.position.Version) && hub.hasCapacityLocked(w) {
				b.addWatcher(w, hasBudget)
			}
		}
	})
	if err := b.encodeEvents(hub.limits.EncodedBytes); err != nil {
		return 0, err
	}
	if isLive {
		g.queueLiveEvents(b)
	} else {
		g.queuePacedEvents(b, startedAt)
	}
	return len(frames), nil
}

// queueStep serves recipients until their cost reaches stepBytes, and returns the others.
func (g *readerGroup) queueStep(b *batch, recipients []recipient) (remaining []recipient, costBytes int) {
	g.updateHub(func() {
		for remaining = recipients; len(remaining) > 0 && costBytes < stepBytes; remaining = remaining[1:] {
			if sizeBytes := g.hub.queueEventsLocked(remaining[0].watcher, &b.groups[remaining[0].groupIndex]); sizeBytes > 0 {
				costBytes += sizeBytes + sendOverheadBytes
			}
		}
	})
	return remaining, costBytes
}

// queueLiveEvents serves the exempt watchers, whose cost the ledger's growth bounds, and the others within the budget.
func (g *readerGroup) queueLiveEvents(b *batch) {
	g.updateHub(func() {
		for _, next := range b.recipients {
			if next.isExempt {
				g.hub.queueEventsLocked(next.watcher, &b.groups[next.groupIndex])
			}
		}
	})
	for recipients := b.recipients; len(recipients) > 0 && g.hasLiveBudget(); {
		var costBytes int
		recipients, costBytes = g.queueStep(b, recipients)
		g.chargeLiveBudget(costBytes)
	}
	// These were encoded even if the budget left their watchers to another reader.
	g.chargeLiveBudget(b.measureChargedEvents())
}

func (g *readerGroup) hasLiveBudget() bool {
	return time.Until(g.livePaidAt) <= g.hub.limits.BatchInterval
}

func (g *readerGroup) chargeLiveBudget(costBytes int) {
	if costBytes > 0 {
		now := time.Now()
		g.livePaidAt = now.Add(g.hub.limits.Budget.ChargeWork(now, now, float64(costBytes)))
	}
}

// queuePacedEvents serves every recipient, at the rate of the budget.
func (g *readerGroup) queuePacedEvents(b *batch, startedAt time.Time) {
	for recipients, readBytes := b.recipients, len(b.frames); len(recipients) > 0; startedAt, readBytes = time.Now(), 0 {
		var costBytes int
		recipients, costBytes = g.queueStep(b, recipients)
		if delay := g.hub.limits.Budget.ChargeWork(startedAt, time.Now(), float64(readBytes+costBytes)); delay > 0 {
			timing.SleepContext(g.ctx, delay)
		}
	}
}

// reportProgress sends progress events for as long as the node is in contact
// with a majority, and ends the watchers once it is not.
func (g *readerGroup) reportProgress() {
	hub := g.hub
	for timing.SleepContext(g.ctx, hub.limits.ProgressInterval) {
		if err := hub.source.ConfirmCurrent(time.Now().Add(hub.limits.ConfirmTimeout)); err != nil {
			g.failWatchers(fmt.Errorf("confirm that this node is current: %w", err), selectAll)
			return
		}
		g.updateHub(func() {
			for _, w := range hub.watchers {
				w.isStalled, w.isProgressDue = !w.hasSent.Swap(false) && w.isProgressDue, true
				sendSignal(w.signal)
			}
			// Watchers that do not read must not keep the memory from those that do.
			if hub.isExhaustedLocked() {
				hub.removeWatchersLocked(errStalled, func(w *Watcher) bool { return w.isStalled })
			}
		})
	}
}
