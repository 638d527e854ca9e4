// Package checker is the simulator's reference model. It is told what clients
// submit and receive and what replicas append, replays the one ledger that all
// must agree on, and reports the first broken promise. It shares only encodings
// and hash functions with the code that it checks.
package checker

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Checker holds the history of one cluster.
type Checker struct {
	// DeactivatesClients is set if the request table's limits are so small that
	// a client may lose every outcome but its highest at any time.
	DeactivatesClients bool
	// GetMinRetainedDate returns the earliest date of a client ID that no clock has yet made old enough to be forgotten.
	GetMinRetainedDate func() ledger.Timestamp
	// GetTrueTime, unless nil, returns the time of a right clock.
	GetTrueTime func() ledger.Timestamp
	// ExpiredLinkCount counts the writes that have no link to the preceding delete.
	ExpiredLinkCount int
	// RemovedKeyCount counts the keys that cuts have removed, and WriteAfterCutCount those that were written again.
	RemovedKeyCount, WriteAfterCutCount int

	genesis  *ledger.Genesis
	verifier *ledger.Verifier
	// memberships holds the genesis membership and each that has its handover.
	memberships       []*ledger.Membership
	checkpointVersion ledger.Version

	// records[v-1] is version v of the agreed ledger.
	records   []agreedRecord
	state     state
	tree      ledger.Tree
	digest    ledger.StateDigest
	horizon   ledger.Version
	retention retentionModel

	// wrongClockIDs holds the nodes whose clocks have ever been wrong.
	wrongClockIDs []ledger.NodeID
	// clock orders submissions and answers.
	clock uint64
	// acknowledgedVersion is the highest version that any client was told is committed.
	acknowledgedVersion ledger.Version
	requests            []*Request
	requestsByContent   map[string]*Request
	clients             map[string]clientHistory

	disclosures    map[ledger.TransactionID]*Request
	finalStatuses  map[ledger.TransactionID]transaction.Status
	proposedFrames map[ledger.TransactionID][]byte
	proposals      map[cluster.LogPosition][]byte
	leaders        map[ledger.Term]string
}

// New returns a Checker whose ledger holds the genesis record.
func New(genesis *ledger.Genesis) (*Checker, error) {
	verifier, err := ledger.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	c := &Checker{
		genesis:           genesis,
		verifier:          verifier,
		memberships:       []*ledger.Membership{genesis.GetMembership()},
		state:             state{},
		retention:         retentionModel{removedPuts: map[string]ledger.Version{}},
		requestsByContent: map[string]*Request{},
		clients:           map[string]clientHistory{},
		disclosures:       map[ledger.TransactionID]*Request{},
		finalStatuses:     map[ledger.TransactionID]transaction.Status{},
		proposedFrames:    map[ledger.TransactionID][]byte{},
		proposals:         map[cluster.LogPosition][]byte{},
		leaders:           map[ledger.Term]string{},
	}
	record := genesis.GetRecord()
	return c, c.appendFrame(record.AppendFrame(nil))
}

// RecordLeader checks that each term has one leader. process names one run of one node.
func (c *Checker) RecordLeader(term ledger.Term, process string) error {
	if previous, found := c.leaders[term]; found && previous != process {
		return fmt.Errorf("term %d has two leaders: %s and %s", term, previous, process)
	}
	c.leaders[term] = process
	return nil
}

// RecordProposal checks that no log position and no transaction ID is ever
// replicated with two contents. payload is that of a Raft entry in a message.
func (c *Checker) RecordProposal(position cluster.LogPosition, payload []byte) error {
	if previous, found := c.proposals[position]; found {
		if !bytes.Equal(previous, payload) {
			return fmt.Errorf("two different log entries were sent for %v", position)
		}
		return nil
	}
	c.proposals[position] = payload
	if len(payload) == 0 {
		return nil
	}
	var batch transaction.Batch
	if err := batch.Decode(payload); err != nil {
		return fmt.Errorf("log entry at %v: %w", position, err)
	}
	return visitFrames(batch.Frames, func(id ledger.TransactionID, frame []byte) error {
		if previous, found := c.proposedFrames[id]; found && !bytes.Equal(previous, frame) {
			return fmt.Errorf("P1: transaction ID %v was replicated with two different records", id)
		}
		c.proposedFrames[id] = frame
		return c.checkRecordTime(frame)
	})
}

// CountDiscardedRecords returns the number of replicated records that are not in the ledger.
func (c *Checker) CountDiscardedRecords() (count int) {
	for id := range c.proposedFrames {
		if !c.IsCommitted(id) {
			count++
		}
	}
	return count
}

// RecordStatus checks a node's answer to a status query.
func (c *Checker) RecordStatus(id ledger.TransactionID, status transaction.Status) error {
	if status != transaction.StatusCommitted && status != transaction.StatusInvalid {
		return nil
	}
	if previous, found := c.finalStatuses[id]; found && previous != status {
		return fmt.Errorf("P1: final status of %v changed from %s to %s", id, previous, status)
	}
	c.finalStatuses[id] = status
	if c.IsCommitted(id) != (status == transaction.StatusCommitted) {
		return fmt.Errorf("P1: status of %v is %s, which contradicts the ledger through %v", id, status, c.GetLastID())
	}
	return nil
}

func visitFrames(frames []byte, visit func(id ledger.TransactionID, frame []byte) error) error {
	for len(frames) > 0 {
		frame, remainder, err := ledger.CutFrame(frames)
		if err != nil {
			return err
		}
		id, _, err := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
		if err != nil {
			return err
		}
		if err := visit(id, frame); err != nil {
			return err
		}
		frames = remainder
	}
	return nil
}
