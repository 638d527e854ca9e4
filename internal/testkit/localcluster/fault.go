package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// FaultKind names a fault.
type FaultKind string

// The faults of a process and its disk.
const (
	FaultKill      FaultKind = "sigkill"
	FaultTerminate FaultKind = "sigterm"
	FaultPause     FaultKind = "sigstop"
	// FaultReboot is SIGKILL and the loss of the runtime directory.
	FaultReboot    FaultKind = "reboot"
	FaultWipedDisk FaultKind = "wiped-disk"
	// FaultOldDisk restores the copy that Node.SaveDisk made.
	FaultOldDisk FaultKind = "old-disk"
	// FaultSlowDisk adds slowSyncDelay to each sync. It needs Options.InterceptsSyncs.
	FaultSlowDisk FaultKind = "slow-disk"
	// FaultThrottle leaves the process 30% of one core.
	FaultThrottle FaultKind = "throttle"
)

// The faults of links, which need Options.UseProxies.
const (
	FaultFullCut     FaultKind = "full-cut"
	FaultInboundCut  FaultKind = "inbound-cut"
	FaultOutboundCut FaultKind = "outbound-cut"
	// FaultPartialCut leaves the targets connected to one other node.
	FaultPartialCut FaultKind = "partial-cut"
	FaultFlap       FaultKind = "flap"
	FaultReset      FaultKind = "reset"
	FaultSlowLink   FaultKind = "slow-link"
	FaultPacketLoss FaultKind = "packet-loss"
)

const (
	slowSyncDelay    = 50 * time.Millisecond
	slowLinkDelay    = 100 * time.Millisecond
	slowLinkJitter   = 20 * time.Millisecond
	packetLossShare  = 0.01
	terminateTimeout = 2 * time.Minute
)

// StopsProcess reports whether the repair of the fault starts a new process.
func (k FaultKind) StopsProcess() bool {
	return k == FaultKill || k == FaultTerminate || k == FaultReboot || k.LosesData()
}

// LosesData reports whether the targets return without what they have acknowledged.
func (k FaultKind) LosesData() bool {
	return k == FaultWipedDisk || k == FaultOldDisk
}

// AffectsLinks reports whether the fault needs Options.UseProxies.
func (k FaultKind) AffectsLinks() bool {
	return slices.Contains([]FaultKind{FaultFullCut, FaultInboundCut, FaultOutboundCut, FaultPartialCut, FaultFlap, FaultReset, FaultSlowLink, FaultPacketLoss}, k)
}

// Fault describes one fault.
type Fault struct {
	Kind      FaultKind
	TargetIDs []ledger.NodeID
	// OtherIDs are the other ends of the affected links. If it is empty, every link is affected.
	OtherIDs []ledger.NodeID
	// Reboots adds the loss of the runtime directory to a fault that stops a process, which hides a changed disk from the node.
	Reboots bool
	// DiscardsBytes resets cut links when they heal, instead of delivering the stalled bytes.
	DiscardsBytes bool
	// CutTime and HealTime are the phases of FaultFlap.
	CutTime, HealTime time.Duration
}

// InjectFault starts fault. The caller must call repair once, also after an error, which is
// errors.ErrUnsupported if this system cannot inject the fault.
func (c *Cluster) InjectFault(ctx context.Context, fault Fault) (repair func() error, err error) {
	if fault.Kind.AffectsLinks() {
		return c.Network.SelectLinks(fault.selectsLink).injectFault(fault)
	}
	repairs := make([]func() error, len(fault.TargetIDs))
	var group errgroup.Group
	for index, id := range fault.TargetIDs {
		group.Go(func() (err error) {
			repairs[index], err = c.GetNode(id).injectFault(ctx, fault)
			return err
		})
	}
	return func() (err error) {
		for _, repairNode := range repairs {
			err = errors.Join(err, repairNode())
		}
		return err
	}, group.Wait()
}

func (n *Node) injectFault(ctx context.Context, fault Fault) (repair func() error, err error) {
	switch {
	case fault.Kind.StopsProcess():
		return n.startIfStopped, n.stopAndAlterDisk(ctx, fault)
	case fault.Kind == FaultPause:
		return n.Resume, n.Pause()
	case fault.Kind == FaultSlowDisk:
		return n.delaySyncs(slowSyncDelay)
	case fault.Kind == FaultThrottle:
		return n.throttleProcess()
	}
	return repairNothing, fmt.Errorf("unknown fault kind %q", fault.Kind)
}

func repairNothing() error {
	return nil
}

// startIfStopped lets two faults that overlap stop the same node.
func (n *Node) startIfStopped() error {
	if n.GetState() != StateStopped {
		return nil
	}
	return n.Start()
}

func (n *Node) stopAndAlterDisk(ctx context.Context, fault Fault) (err error) {
	if fault.Kind == FaultTerminate {
		// A shutdown may finish even if the run ends meanwhile.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), terminateTimeout)
		defer cancel()
		err = n.Terminate(ctx)
	} else {
		err = n.Kill()
	}
	if err == nil && (fault.Kind == FaultReboot || fault.Reboots) {
		err = n.ClearRuntimeDirectory()
	}
	switch {
	case err != nil:
	case fault.Kind == FaultWipedDisk:
		err = n.WipeDisk()
	case fault.Kind == FaultOldDisk:
		err = n.RestoreDisk()
	}
	return err
}

func (n *Node) delaySyncs(delay time.Duration) (repair func() error, err error) {
	if n.syncDelay == nil {
		return repairNothing, fmt.Errorf("delay the syncs of node %d, which are not intercepted: %w", n.ID, errors.ErrUnsupported)
	}
	n.syncDelay.Add(int64(delay))
	return func() error {
		n.syncDelay.Add(-int64(delay))
		return nil
	}, nil
}

func (f Fault) selectsLink(from, to ledger.NodeID) bool {
	isOutbound := slices.Contains(f.TargetIDs, from) && slices.Contains(f.OtherIDs, to)
	isInbound := slices.Contains(f.OtherIDs, from) && slices.Contains(f.TargetIDs, to)
	switch {
	case f.Kind == FaultPartialCut:
		bridgeID := slices.Concat(f.OtherIDs, f.TargetIDs)[0]
		return (isOutbound || isInbound || len(f.OtherIDs) == 0) && from != bridgeID && to != bridgeID
	case len(f.OtherIDs) == 0:
		return true
	case f.Kind == FaultInboundCut:
		return isInbound
	case f.Kind == FaultOutboundCut:
		return isOutbound
	default:
		return isOutbound || isInbound
	}
}

func (links Links) injectFault(fault Fault) (repair func() error, err error) {
	var undo func()
	switch fault.Kind {
	case FaultReset:
		links.Reset()
		return repairNothing, nil
	case FaultFlap:
		undo = alternatePhases(links.Cut, fault.CutTime, links.Heal, fault.HealTime)
	case FaultSlowLink:
		links.addDelay(slowLinkDelay, slowLinkJitter)
		undo = func() { links.addDelay(-slowLinkDelay, -slowLinkJitter) }
	case FaultPacketLoss:
		err = links.setPacketLoss(packetLossShare)
		undo = func() { _ = links.setPacketLoss(0) } // It fails only where the injection did.
	default:
		links.Cut()
		undo = func() {
			if fault.DiscardsBytes {
				links.Reset()
			}
			links.Heal()
		}
	}
	return func() error {
		undo()
		return nil
	}, err
}

// alternatePhases calls suspend and resume in turn until stop, which returns after a call of resume.
func alternatePhases(suspend func(), suspendedTime time.Duration, resume func(), resumedTime time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var phases sync.WaitGroup
	phases.Go(func() {
		for ctx.Err() == nil {
			suspend()
			timing.SleepContext(ctx, suspendedTime)
			resume()
			timing.SleepContext(ctx, resumedTime)
		}
	})
	return func() {
		cancel()
		phases.Wait()
	}
}
