package checker

import (
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// RecordWrongClock notes that a node's clock may be wrong from now on.
func (c *Checker) RecordWrongClock(id ledger.NodeID) {
	c.wrongClockIDs = append(c.wrongClockIDs, id)
}

func (c *Checker) lacksMajorityOfRightClocks(membership *ledger.Membership) bool {
	voterIDs := membership.GetVoterIDs()
	majority := cluster.GetMajority(len(voterIDs))
	return len(slices.DeleteFunc(voterIDs, func(id ledger.NodeID) bool { return slices.Contains(c.wrongClockIDs, id) })) < majority
}

// checkRecordTime checks a record that a leader has written between the submission of its request and now.
func (c *Checker) checkRecordTime(frame []byte) error {
	var record ledger.Record
	err := record.DecodeBody(frame[ledger.FrameHeaderBytes:])
	if err != nil || c.GetTrueTime == nil || slices.ContainsFunc(c.memberships, c.lacksMajorityOfRightClocks) {
		return err
	}
	if lead := record.Time.Subtract(c.GetTrueTime()); lead > ledger.TimeTolerance {
		return fmt.Errorf("the time of record %v is %v ahead of the true time", record.ID, lead)
	}
	request := c.requestsByContent[getRecordKey(&record)]
	if request == nil || record.TimeBound == 0 && c.genesis.GetClusterVersion() < ledger.ClusterVersion3 {
		return nil
	}
	if lag := request.submissionTime.Subtract(record.Time); lag > record.TimeBound {
		return fmt.Errorf("the time of record %v is %v before its request, expected at most time_bound=%v", record.ID, lag, record.TimeBound)
	}
	return nil
}
