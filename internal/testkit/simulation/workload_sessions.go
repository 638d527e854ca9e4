package simulation

import (
	"fmt"
	"io"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RunSessionSeed is RunSeed with outboxes beside the other clients. Every second seed also upgrades under them.
func RunSessionSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{runsOutboxes: true, upgrades: seed%2 == 0})
}

// outbox sends the entries of one ordered session. It changes its principal, loses and delays lines, abandons
// entries, and claims that some were first sent to another ledger. A copy of it sends old entries again.
type outbox struct {
	*workload
	clientID string
	entries  []transaction.Request
	// handledCount entries have a result or are abandoned.
	handledCount int
	lastNumber   uint64
}

func (w *workload) startOutboxes(count int) {
	for index := range count {
		(&outbox{workload: w, clientID: ledger.FormatSessionID("outbox", fmt.Sprint(index))}).sendBatch()
	}
}

// supportsSessions is the check of the service, which the simulation omits.
func (c *Cluster) supportsSessions() bool {
	return slices.ContainsFunc(c.Nodes, func(node *Node) bool {
		return node.IsRunning() && node.GetStatus().ClusterVersion >= ledger.ClusterVersion3
	})
}

func (o *outbox) sendBatch() {
	const maxBatchEntries = 5
	random := o.cluster.random
	if o.handledCount == len(o.entries) {
		for range 1 + random.IntN(maxBatchEntries) {
			o.lastNumber += 1 + random.Uint64N(3)
			o.entries = append(o.entries, o.drawRequest(o.clientID, o.lastNumber))
		}
	}
	lines := o.buildLines(o.handledCount, len(o.entries))
	if o.cluster.supportsSessions() {
		switch random.IntN(8) {
		case 0:
			// A proxy delivers the end of the batch by itself.
			o.sendAside(lines[random.IntN(len(lines)):])
		case 1:
			index := random.IntN(len(o.entries))
			if index < o.handledCount {
				o.sendAside(o.buildLines(index, index+1))
			}
		case 2:
			// The entry is abandoned, and an attempt of it may arrive after the next one.
			if len(lines) > 1 {
				o.drawNode().SubmitWithOptions(SubmitOptions{Timeout: o.drawTimeout()}, lines[0])
				o.handledCount++
				lines = o.buildLines(o.handledCount, len(o.entries))
			}
		}
	}
	o.drawNode().SubmitWithOptions(SubmitOptions{Timeout: o.drawTimeout(), OnDone: func(submission *Submission) {
		for _, result := range submission.Results {
			if !slices.Contains([]transaction.ResultCode{transaction.Committed, transaction.ConditionFailed, transaction.RequestVoid, transaction.RequestExpired}, result.Code) {
				break
			}
			o.handledCount++
		}
		o.scheduleAction(o.MeanInterval, o.sendBatch)
	}}, lines...)
}

// sendAside sends lines whose results nobody handles.
func (o *outbox) sendAside(lines []transaction.Request) {
	o.drawNode().SubmitWithOptions(SubmitOptions{Timeout: o.drawTimeout()}, lines...)
}

// buildLines returns one attempt of the entries from firstIndex up to endIndex.
func (o *outbox) buildLines(firstIndex, endIndex int) []transaction.Request {
	random, lines := o.cluster.random, slices.Clone(o.entries[firstIndex:endIndex])
	hasSessions, principal, origin := o.cluster.supportsSessions(), "first", transaction.OriginCurrent
	if hasSessions {
		principal = drawElement(random, "first", "second", "third")
	}
	if random.IntN(16) == 0 {
		origin = transaction.OriginEarlier
	}
	var after uint64
	for index := range lines {
		if lines[index].Principal = []byte(principal); hasSessions {
			lines[index].Order, lines[index].Origin = transaction.Order{IsOrdered: true, After: after}, origin
		}
		after = lines[index].Number
	}
	return lines
}
