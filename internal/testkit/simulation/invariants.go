package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// settleDuration exceeds the delay after which a replica with punctual timers writes buffered records.
const settleDuration = 20 * time.Millisecond

// HealFaults removes every Rule, hold, pause, pending crash and network fault, and starts every node.
func (c *Cluster) HealFaults() {
	c.trace("* healing")
	c.network.faults, c.config.SpikeProbability = NetworkFaults{}, 0
	if c.network.sites != nil {
		c.network.sites.RemoveConditions()
	}
	for _, rule := range slices.Clone(c.network.rules) {
		rule.Remove()
	}
	for _, node := range c.Nodes {
		node.CancelCrash()
		node.SetDegradation(Degradation{})
		if running := node.process; running != nil && (running.resigning || running.hasFullDisk) {
			node.KillProcess()
		} else if running != nil {
			for _, queue := range running.getQueues() {
				queue.held = false
			}
			running.resumeQueues()
		}
		node.StartProcess()
	}
}

// CheckInvariants heals the cluster and requires progress: every node rejoins,
// commits a write, converges and sees it checkpointed. It then checks every
// answer, status, store and file against the reference model. The checks that
// need no healing run at every step in any case.
func (c *Cluster) CheckInvariants() {
	c.reporter.Helper()
	c.HealFaults()
	c.stopRemovedNodes()
	lastID := c.commitOnEveryNode()
	var settledVersion ledger.Version
	var settledAt time.Time
	c.RunUntil(fmt.Sprintf("all nodes have converged and checkpointed %v", lastID), func() bool {
		if !c.hasConverged(lastID) {
			return false
		}
		if version := c.Checker.GetLastID().Version; version != settledVersion {
			settledVersion, settledAt = version, c.GetTime().Add(settleDuration)
		}
		// A timer that was due by then may fire arbitrarily late.
		hasDueTimer := func(node *Node) bool { return node.process.wakeAt.Before(settledAt) }
		return c.GetTime().After(settledAt) && !slices.ContainsFunc(c.Nodes, hasDueTimer)
	})

	c.check(c.Checker.CheckAnswers())
	chunkFiles, err := c.Checker.ComputeChunkFiles()
	c.check(err)
	disclosedIDs := c.Checker.GetDisclosedIDs()
	for _, node := range c.Nodes {
		_, _ = node.readPage(node.GetReplica(), ReadOptions{}, c.Checker.GetCommittedVersion())
		node.check(node.checkChunkFiles(chunkFiles))
		node.check(node.checkFinalStatuses(disclosedIDs))
	}
	c.checkSnapshotPoints()
	c.Coverage["committed record"] = int(c.Checker.GetLastID().Version)
	c.Coverage["sealed chunk"] = len(chunkFiles) - 1
	c.Coverage["replicated record discarded by a rollback"] = c.Checker.CountDiscardedRecords()
	c.reportFailure()
}

// commitOnEveryNode returns the highest ID of one write through each node.
func (c *Cluster) commitOnEveryNode() ledger.TransactionID {
	c.reporter.Helper()
	return c.commitOnNodes(c.Nodes)
}

func (c *Cluster) commitOnNodes(nodes []*Node) (lastID ledger.TransactionID) {
	c.reporter.Helper()
	const retryInterval = 20 * time.Millisecond
	remainingCount := len(nodes)
	for _, node := range nodes {
		var submit func()
		submit = func() {
			node.SubmitWithOptions(SubmitOptions{OnDone: func(submission *Submission) {
				if result := submission.Results[0]; result.Code != transaction.Committed {
					c.timeline.scheduleStep(retryInterval, submit)
				} else if remainingCount--; result.ID.Version > lastID.Version {
					lastID = result.ID
				}
			}}, NewRequest("", 0, Put("progress", node.String())))
		}
		submit()
	}
	c.RunUntil("every node has committed a write after healing", func() bool { return remainingCount == 0 })
	return lastID
}

func (c *Cluster) hasConverged(checkpointedID ledger.TransactionID) bool {
	for _, node := range c.Nodes {
		if !node.IsReady() || node.GetReplica().GetChunks().GetLastDeferredVersion() != 0 {
			return false
		}
		p := node.process
		// An entry without records can still make a flush point.
		if p.status.Applied != c.maxCommitIndex || p.status.Committed.Version != c.Checker.GetCommittedVersion() || p.status.Checkpoint.Version < checkpointedID.Version ||
			slices.ContainsFunc(p.calls, func(waiting *call) bool { return !waiting.done }) ||
			slices.ContainsFunc(p.getQueues(), func(queue *actionQueue) bool { return queue.pendingCount > 0 }) {
			return false
		}
	}
	return true
}

// checkLedgerEnd compares the replica's ledger with the agreed one, which it
// may extend. Reading frames writes the chunk store's buffer, so a replica that
// is not the first to append them is compared by its tree root.
func (p *process) checkLedgerEnd() {
	model, chunks := p.cluster.Checker, p.replica.GetChunks()
	last := chunks.GetLastID().Version
	if last == p.checkedVersion {
		return
	}
	if agreed := model.GetLastID().Version; last > agreed {
		frames, err := chunks.ReadFrames(agreed+1, math.MaxInt32)
		if err == nil {
			_, err = model.RecordFrames(agreed, frames)
		}
		if err != nil {
			p.node.check(err)
			return
		}
	}
	root, err := chunks.GetRootHash(last)
	if err == nil && root != model.GetCheckpoint(last).Root {
		err = fmt.Errorf("P3: its ledger differs from the committed one in versions %d to %d", p.checkedVersion+1, last)
	}
	p.node.check(err)
	p.checkedVersion = last
}

func (n *Node) checkChunkFiles(expected map[string][]byte) error {
	directory := path.Join(DataDirectory, datadir.LedgerDirectoryName)
	names, err := n.disk.List(directory)
	if expectedNames := slices.Sorted(maps.Keys(expected)); err == nil && !slices.Equal(names, expectedNames) {
		err = fmt.Errorf("P3: ledger directory holds %v, expected %v", names, expectedNames)
	}
	for _, name := range names {
		if content, _ := n.disk.ReadFile(path.Join(directory, name)); err == nil && !bytes.Equal(content, expected[name]) {
			err = fmt.Errorf("P3: chunk %s of %d bytes differs from its recomputation of %d bytes", name, len(content), len(expected[name]))
		}
	}
	return err
}

func (n *Node) checkFinalStatuses(ids []ledger.TransactionID) error {
	for _, id := range ids {
		if status := n.GetTransactionStatus(id); status != transaction.StatusCommitted && status != transaction.StatusInvalid {
			return fmt.Errorf("P1: status of %v is %s after convergence, expected a final status", id, status)
		}
	}
	return nil
}
