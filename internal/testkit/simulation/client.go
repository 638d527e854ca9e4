package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

// getCallTimeout lets a call expire before a wait for it does.
func (c *Cluster) getCallTimeout() time.Duration {
	return c.waitTimeout / 2
}

var resultNames = map[transaction.ResultCode]string{
	0:                            "none",
	transaction.Committed:        "committed",
	transaction.Accepted:         "accepted",
	transaction.ConditionFailed:  "condition_failed",
	transaction.RequestConflict:  "request_conflict",
	transaction.RequestExpired:   "request_expired",
	transaction.Overloaded:       "overloaded",
	transaction.Unavailable:      "unavailable",
	transaction.Timeout:          "timeout",
	transaction.QuorumLost:       "quorum_lost",
	transaction.PrincipalChanged: "principal_changed",
	transaction.LedgerRestored:   "ledger_restored",
	transaction.RequestVoid:      "void",
	transaction.OutOfOrder:       "out_of_order",
}

// call is one client connection that waits for an answer.
type call struct {
	node     *Node
	finished bool
	done     bool
	// onFinish runs in its own step. isBroken means that the process ended without an answer.
	onFinish func(isBroken bool)
}

// startCall passes the call to the node's loop. Without an open replica it returns false.
func (n *Node) startCall(started *call, action func(*replica.Replica)) bool {
	if !n.postAction(action) {
		return false
	}
	n.process.calls = append(slices.DeleteFunc(n.process.calls, func(other *call) bool { return other.finished }), started)
	return true
}

func (c *call) finishCall(isBroken bool) {
	if !c.finished {
		c.finished = true
		c.node.cluster.timeline.scheduleStep(0, func() {
			c.done = true
			c.onFinish(isBroken)
		})
	}
}

// IsDone reports whether the client has its answer, or has lost its connection.
func (c *call) IsDone() bool {
	return c.done
}

// SubmitOptions configures one attempt.
type SubmitOptions struct {
	WaitAccepted bool
	Timeout      time.Duration
	// OnDone, unless nil, is called when the Submission is done.
	OnDone func(*Submission)
}

// Submission is one attempt of an ordered group of requests.
type Submission struct {
	call
	// Results is valid once IsDone. A broken connection leaves every Code zero.
	Results []transaction.Result
}

// SubmitRequests submits an ordered group to the node.
func (n *Node) SubmitRequests(requests ...transaction.Request) *Submission {
	return n.SubmitWithOptions(SubmitOptions{}, requests...)
}

// SubmitWithOptions is SubmitRequests with options. Each anonymous request gets
// a unique principal, by which the checker recognises its record.
func (n *Node) SubmitWithOptions(options SubmitOptions, requests ...transaction.Request) *Submission {
	c := n.cluster
	requests = slices.Clone(requests)
	for index := range requests {
		if len(requests[index].ClientID) == 0 {
			c.anonymousCount++
			requests[index].Principal = fmt.Appendf(nil, "a%d", c.anonymousCount)
		}
	}
	tracked, err := c.Checker.RecordSubmission(requests)
	c.check(err)
	c.trace("submit to %v: %v", n, tracked)

	submission := &Submission{call: call{node: n}, Results: make([]transaction.Result, len(requests))}
	submission.onFinish = func(isBroken bool) {
		if isBroken {
			clear(submission.Results)
		}
		for index, request := range tracked {
			result := submission.Results[index]
			c.Coverage["result: "+resultNames[result.Code]]++
			c.trace("%v answers %v: %s %v", n, request, resultNames[result.Code], result.ID)
			if !isBroken {
				c.check(c.Checker.RecordResult(request, result))
			}
		}
		if options.OnDone != nil {
			options.OnDone(submission)
		}
	}
	deadline := c.GetTime().Add(cmp.Or(options.Timeout, c.getCallTimeout()))
	forwarded := forward.NewSubmission(requests, submission.Results, options.WaitAccepted, deadline, func() { submission.finishCall(false) })
	if !n.startCall(&submission.call, func(open *replica.Replica) { open.Submit(forwarded) }) {
		forwarded.Reject(transaction.Unavailable)
	}
	return submission
}

// WaitForResult waits until the submission is done, and returns its last result.
func (s *Submission) WaitForResult() transaction.Result {
	s.node.cluster.reporter.Helper()
	s.node.cluster.RunUntil("a submission to "+s.node.String()+" is answered", s.IsDone)
	return s.Results[len(s.Results)-1]
}

// CommitRequests submits a group, requires that all of it commits, and returns the last ID.
func (n *Node) CommitRequests(requests ...transaction.Request) ledger.TransactionID {
	n.cluster.reporter.Helper()
	submission := n.SubmitRequests(requests...)
	last := submission.WaitForResult()
	for index, result := range submission.Results {
		if result.Code != transaction.Committed {
			n.cluster.check(fmt.Errorf("result of request %d on %v is %s, expected committed", index, n, resultNames[result.Code]))
		}
	}
	n.cluster.reportFailure()
	return last.ID
}

// ReadOptions describes a read of Keys or, without keys, of Scan.
type ReadOptions struct {
	Keys []string
	// Scan defaults to every key.
	Scan transaction.ScanRange
	// MinID, unless zero, makes it a session read. Otherwise it is linearizable.
	MinID   ledger.TransactionID
	Timeout time.Duration
	// OnDone, unless nil, is called when the Read is done.
	OnDone func(*Read)
}

// Read is one read. Page and Err are valid once IsDone.
type Read struct {
	call
	Page transaction.Page
	Err  error
}

// ReadKeys starts a linearizable read.
func (n *Node) ReadKeys(keys ...string) *Read {
	return n.ReadWithOptions(ReadOptions{Keys: keys})
}

// ReadWithOptions starts a read. The store is read at the earliest moment that the replica allows.
func (n *Node) ReadWithOptions(options ReadOptions) *Read {
	c := n.cluster
	read := &Read{call: call{node: n}}
	read.onFinish = func(isBroken bool) {
		if isBroken {
			read.Err = fmt.Errorf("%w: the connection broke", cluster.ErrUnavailable)
		}
		c.trace("%v answers a read: read_at=%v error=%v", n, read.Page.ReadAt, read.Err)
		if options.OnDone != nil {
			options.OnDone(read)
		}
	}
	isSession, minVersion := !options.MinID.IsZero(), options.MinID.Version
	if !isSession {
		minVersion = c.Checker.GetCommittedVersion()
	}
	deadline := c.GetTime().Add(cmp.Or(options.Timeout, c.getCallTimeout()))
	if !n.startCall(&read.call, func(open *replica.Replica) {
		open.Read(&replica.Read{Session: isSession, MinID: options.MinID, Deadline: deadline, OnComplete: func(err error) {
			if read.Err = err; err == nil {
				read.Page, read.Err = n.readPage(open, options, minVersion)
			}
			read.finishCall(false)
		}})
	}) {
		read.finishCall(true)
	}
	return read
}

// readPage reads the store as package node does, and checks the page.
func (n *Node) readPage(open *replica.Replica, options ReadOptions, minVersion ledger.Version) (page transaction.Page, err error) {
	c, committed := n.cluster, open.GetStore()
	if !options.MinID.IsZero() {
		switch status := n.GetTransactionStatus(options.MinID); status {
		case transaction.StatusCommitted:
		case transaction.StatusInvalid:
			return page, cluster.ErrTransactionInvalid
		default:
			c.check(fmt.Errorf("P4: %v released a session read while the status of %v is %s", n, options.MinID, status))
		}
	}
	var expected transaction.Page
	if len(options.Keys) > 0 {
		var keys [][]byte
		for _, key := range options.Keys {
			keys = append(keys, []byte(key))
		}
		page, err = committed.GetItems(keys, math.MaxInt32)
		expected.Items = c.Checker.GetItems(keys, page.ReadAt.Version)
	} else {
		scan := options.Scan
		scan.Limit, scan.MaxBytes = cmp.Or(scan.Limit, math.MaxInt32), math.MaxInt32
		page, err = committed.ScanItems(scan)
		expected = c.Checker.ScanItems(scan, page.ReadAt.Version)
	}
	c.Coverage["checked read"]++
	n.check(cmp.Or(err, c.Checker.CheckPage(page, expected, minVersion)))
	return page, err
}

// WaitForPage waits until the read is done.
func (r *Read) WaitForPage() (transaction.Page, error) {
	r.node.cluster.reporter.Helper()
	r.node.cluster.RunUntil("a read on "+r.node.String()+" is answered", r.IsDone)
	return r.Page, r.Err
}

// GetTransactionStatus returns what the node knows of id now. A node without an open replica knows nothing.
func (n *Node) GetTransactionStatus(id ledger.TransactionID) transaction.Status {
	if n.GetReplica() == nil {
		return transaction.StatusUnknown
	}
	// Like package node, search the log only if the store does not know.
	status, err := n.GetReplica().GetStore().GetTransactionStatus(id)
	if status == transaction.StatusUnknown {
		status, err = n.GetReplica().GetTransactionStatus(id)
	}
	n.check(cmp.Or(err, n.cluster.Checker.RecordStatus(id, status)))
	return status
}

func (n *Node) check(err error) {
	if err != nil {
		n.cluster.check(fmt.Errorf("%v: %w", n, err))
	}
}
