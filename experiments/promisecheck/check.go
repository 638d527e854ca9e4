package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	retainedOutcomeCount = 1024
	// maxClockError covers the 250 ms that a minority's clocks can add, and the offset of the recorder's clock.
	maxClockError = 500 * time.Millisecond
	// maxRevocationDelay is how long a node may answer session reads without the leader.
	maxRevocationDelay = 5 * time.Second
)

// isolation is an interval in which a node reached no majority.
type isolation struct {
	NodeIndex          int
	StartTime, EndTime time.Time
}

type checkOptions struct {
	memberKeys []ed25519.PublicKey
	adminName  string
	isolations []isolation
	// minTermCount is the least number of terms whose leaders the history must show.
	minTermCount int
	// maxArchiveLag is not checked if it is 0.
	maxArchiveLag time.Duration
	// allowsFirstRelease exempts two known faults of release 0.1.0, on the nodes that run it.
	allowsFirstRelease bool
}

type checker struct {
	*ruleResults
	options checkOptions
	history *history
	model   *ledgerModel
	// latestStartTimes[n] is the latest first attempt among the records through index n.
	latestStartTimes []time.Time
}

func checkHistory(operations []*operation, records []*transaction, options checkOptions) *ruleResults {
	c := &checker{ruleResults: newRuleResults(), options: options, history: newHistory(operations), model: newLedgerModel(records)}
	c.checkRecords()
	for _, o := range c.history.operations {
		c.checkOperation(o)
	}
	c.checkIsolations()
	c.checkWatches()
	checkFinalScans(c.ruleResults, operations)
	termCount := len(c.byRule[ruleOneLeaderPerTerm].valuesByKey)
	c.checkRule(ruleFaultsRecorded, termCount >= options.minTermCount, map[string]int{"term_count": termCount})
	return c.ruleResults
}

func (c *checker) checkRecords() {
	lastNumbers := map[string]int{}
	var previousTime, latestStartTime time.Time
	for _, record := range c.model.records {
		c.checkUniqueValue(ruleOneTermPerVersion, record.ID.getVersion(), record.ID, record)
		c.checkRule(ruleTimeOrder, !record.Time.Before(previousTime), record)
		previousTime = record.Time
		if key := record.getUniqueKey(); record.isRequest() {
			c.checkRule(ruleOneRecordPerRequest, c.model.byUniqueKey[key] == record, record)
			c.checkUniqueValue(ruleOneRequestPerID, record.ID, key, record)
		}
		switch first := c.history.firstAttempts[record.getUniqueKey()]; {
		case record.Writes[0].SystemKey == systemKeyCuts:
			c.checkCut(record)
		case record.Writes[0].SystemKey != "":
		case !record.isRequest():
			c.checkDeletes(record)
		case c.checkRule(ruleRecordWasSent, first != nil && c.isRecordOf(first, record), record):
			c.checkRequestRecord(record, first, lastNumbers[record.getClientID()])
			lastNumbers[record.getClientID()] = max(lastNumbers[record.getClientID()], record.RequestNumber)
			if first.StartTime.After(latestStartTime) {
				latestStartTime = first.StartTime
			}
		}
		c.latestStartTimes = append(c.latestStartTimes, latestStartTime)
	}
}

// checkRequestRecord takes the highest request number of the client's earlier records.
func (c *checker) checkRequestRecord(record *transaction, first *operation, lastNumber int) {
	c.checkRule(ruleTimeTooEarly, first.StartTime.Sub(record.Time) < maxClockError, []any{record, first})
	c.checkExecution(record, first)
	if first.Mode == modeStream {
		c.checkRule(ruleStreamOrder, record.RequestNumber == lastNumber+1, record)
	}
	// Ordered requests have no conditions, so a decided one has a record unless a higher one has.
	if after := first.Transaction.After; after != nil && record.ClientID != record.getClientID() && record.RequestNumber < lastNumber {
		c.exemptionCounts["ordered requests that followed a higher number through a node below cluster version 3, which is a known issue"]++
	} else if after != nil {
		c.checkRule(ruleRequestOrder, *after <= lastNumber && lastNumber < record.RequestNumber, first)
	}
	if revocation := c.history.revocations[record.Principal]; revocation != nil {
		c.checkRule(ruleRecordAfterRevocation, record.ID.getVersion() < revocation.Response.ID.getVersion(), record)
	}
}

func (c *checker) isRecordOf(o *operation, record *transaction) bool {
	sent := &o.Transaction
	isSameWrite := func(requested, recorded write) bool {
		return requested == recorded || requested.Add != 0 && requested.Key == recorded.Key
	}
	return o.Mode != modeConflict && slices.EqualFunc(sent.Writes, record.Writes, isSameWrite) && record.Principal == cmp.Or(o.Principal, c.options.adminName) &&
		(sent.ClientID == "" || sent.getPublicID() == record.getClientID() && sent.RequestNumber == record.RequestNumber)
}

// countPossibleRecords returns how many records precede the first one whose request was sent after instant.
// No later record can have committed by then.
func (c *checker) countPossibleRecords(instant time.Time) int {
	return sort.Search(len(c.latestStartTimes), func(index int) bool { return c.latestStartTimes[index].After(instant) })
}

func (c *checker) checkOperation(o *operation) {
	c.checkStatusCode(o)
	if id := o.getCommittedID(); id != "" {
		c.checkUniqueValue(ruleOneTermPerVersion, id.getVersion(), id, o)
	}
	if o.Principal != "" {
		c.checkRevocation(o)
	}
	if o.Response.Error.Code == "transaction_invalid" {
		c.checkRule(ruleFinalStatus, c.model.byID[o.ID] == nil && o.Mode != modeSession && o.Kind != kindWatch, o)
	}
	if o.IsOnStandby && o.Kind == kindWrite {
		c.checkRule(ruleStandbyWrite, !o.isAnswered(), o)
	}
	switch {
	case o.Kind == kindWrite:
		c.checkWrite(o)
	case o.Kind == kindForbiddenGet:
		c.checkRule(ruleRights, !o.isSuccessful() && o.StatusCode != http.StatusNotFound, o)
	case o.isAnsweredRead():
		c.checkRead(o)
	case !o.isSuccessful():
	case o.Kind == kindDeletePrefix:
		c.checkDeletion(o)
	case o.Kind == kindPutSettings:
		c.checkSettingsChange(o)
	case o.Kind == kindTransactionStatus:
		c.checkTransactionStatus(o)
	case o.Kind == kindReceipt:
		c.checkRule(ruleReceipt, isReceiptValid(&o.Response, c.model.byID[o.ID], c.options.memberKeys), o)
	case o.Kind == kindNodeStatus:
		c.checkNodeStatus(o)
	}
}

func (c *checker) checkStatusCode(o *operation) {
	if o.StatusCode == http.StatusBadRequest && strings.Contains(o.Response.Error.Message, `unknown query parameter "as_of"`) &&
		c.options.allowsFirstRelease && c.history.countFirstReleaseStatuses(o) > 0 {
		c.exemptionCounts["scans and multi-gets with as_of on release 0.1.0"]++
		return
	}
	expected := []int{
		statusNoResponse, http.StatusOK, http.StatusAccepted, http.StatusNotFound, http.StatusConflict,
		http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
	}
	if o.Kind == kindWrite {
		expected = append(expected, http.StatusGone, http.StatusUnprocessableEntity)
	}
	if o.Principal != "" || o.Kind == kindForbiddenGet {
		expected = append(expected, http.StatusUnauthorized, http.StatusForbidden)
	}
	c.checkRule(ruleStatusCode, slices.Contains(expected, o.StatusCode), o)
}

func (c *checker) checkRevocation(o *operation) {
	if startTime, isRevoked := c.history.firstRevocationTimes[o.Principal]; !isRevoked || o.EndTime.Before(startTime) {
		c.checkRule(ruleNewCredential, o.StatusCode != http.StatusUnauthorized && o.StatusCode != http.StatusForbidden, o)
	}
	revocation := c.history.revocations[o.Principal]
	if revocation == nil {
		return
	}
	if o.isAnsweredRead() {
		c.checkRule(ruleReadAfterRevocation, o.Response.ReadAt.getVersion() < revocation.Response.ID.getVersion(), []any{revocation, o})
	}
	if delay := o.StartTime.Sub(revocation.EndTime); delay > maxRevocationDelay || delay > 0 && o.Mode != modeSession {
		c.checkRule(ruleRevokedRequest, !o.isAnswered(), []any{revocation, o})
	}
}

func (c *checker) checkWrite(o *operation) {
	key := o.Transaction.getUniqueKey()
	record, minVersion := c.model.byUniqueKey[key], c.history.getObservedVersion(c.history.firstAttempts[key].StartTime)
	if o.Response.ID != "" {
		c.checkUniqueValue(ruleOneRequestPerID, o.Response.ID, key, o)
	}
	switch {
	case o.isSuccessful():
		c.checkRule(ruleLinearizableWrite, o.Response.ID.getVersion() > minVersion, o)
		if c.checkRule(ruleDurability, record != nil && record.ID == o.Response.ID, o) {
			c.checkSums(o, record)
			c.checkRule(ruleTimeTooLate, record.Time.Sub(o.EndTime) < maxClockError, []any{record, o})
		}
	case o.Response.Outcome == "refused":
		c.checkRule(ruleRefusalHasNoRecord, record == nil, o)
		c.checkRefusal(o, minVersion)
	case o.StatusCode == http.StatusGone:
		c.checkRule(ruleRequestExpiry, o.Transaction.ClientID != "" && o.HighestRequestNumber-o.Transaction.RequestNumber >= retainedOutcomeCount, o)
	case o.StatusCode == http.StatusUnprocessableEntity:
		c.checkRule(ruleRequestConflict, o.Mode == modeConflict, o)
	case !c.history.isSubmitted[key]:
		c.checkRule(ruleUnsubmittedWrite, record == nil, o)
	}
	if o.Mode == modeConflict {
		c.checkRule(ruleRequestConflict, !o.isAnswered(), o)
	}
}

func (c *checker) checkRead(o *operation) {
	c.model.checkReadContent(c.ruleResults, o)
	switch version := o.Response.ReadAt.getVersion(); o.Mode {
	case modeSession:
		c.checkRule(ruleSessionOrder, version >= o.ID.getVersion(), o)
	case modeAsOf:
		c.checkRule(ruleAsOf, c.model.byID[o.ID] != nil && (o.Response.ReadAt == o.ID || o.Kind == kindHistory && version >= o.ID.getVersion()), o)
	case modeAsOfTime:
		earlier, later := c.model.splitRecords(version)
		isAfterTime := func(record *transaction) bool { return record.Time.After(o.AsOfTime) }
		c.checkRule(ruleAsOfTime, (len(earlier) == 0 || version == genesisID.getVersion() || !isAfterTime(earlier[len(earlier)-1])) && (len(later) == 0 || isAfterTime(later[0])), o)
	default:
		checked := ruleLinearizableRead
		if o.IsOnStandby {
			checked = ruleStandbyRead
		}
		c.checkRule(checked, version >= c.history.getObservedVersion(o.StartTime), o)
	}
}

func (c *checker) checkTransactionStatus(o *operation) {
	isCommitted := c.model.byID[o.ID] != nil
	isStale := isCommitted && o.ID.getVersion() <= c.history.getObservedVersion(o.StartTime)
	switch status := o.Response.Status; {
	case status == "committed" || status == "invalid":
		c.checkRule(ruleFinalStatus, isCommitted == (status == "committed"), o)
	case isStale && c.options.allowsFirstRelease && c.history.countFirstReleaseStatuses(o) == 2:
		c.exemptionCounts["stale transaction statuses from release 0.1.0"]++
	default:
		c.checkRule(ruleStatusOrder, !isStale, o)
	}
}

func (c *checker) checkNodeStatus(o *operation) {
	if o.Response.Root != "" {
		c.checkUniqueValue(ruleOneRootPerVersion, o.Response.RootVersion, o.Response.Root, o)
	}
	if o.Response.Role != "leader" {
		return
	}
	c.checkUniqueValue(ruleOneLeaderPerTerm, o.Response.Term, o.NodeIndex, o)
	if c.options.maxArchiveLag > 0 {
		c.checkRule(ruleArchiveLag, o.Response.Archive.LagSeconds <= c.options.maxArchiveLag.Seconds(), o)
	}
}

// checkIsolations skips retries, which a node may answer from its own request table.
func (c *checker) checkIsolations() {
	for _, interval := range c.options.isolations {
		requestCount := 0
		for _, o := range c.history.operations {
			needsMajority := o.Kind == kindWrite && c.history.firstAttempts[o.Transaction.getUniqueKey()] == o ||
				o.Mode == modeDefault && o.isRead()
			if needsMajority && o.NodeIndex == interval.NodeIndex && o.StartTime.After(interval.StartTime) && o.EndTime.Before(interval.EndTime) {
				requestCount++
				c.checkRule(ruleMinority, !o.isAnswered(), o)
			}
		}
		c.checkRule(ruleFaultsRecorded, requestCount > 0, interval)
	}
}

func (c *checker) checkWatches() {
	lastVersions := map[string]int64{}
	for _, o := range c.history.operations {
		version, selection := o.ID.getVersion(), watchSelection{o.Keys, o.Partition}
		for _, event := range o.Events {
			expected := c.model.listEvents(selection, version, event.ID.getVersion())
			isProgress := len(event.Writes) == 0 && len(expected) == 0 && event.ID.getVersion() >= version
			c.checkRule(ruleWatchContent, isProgress || len(expected) == 1 && expected[0].ID == event.ID && slices.Equal(expected[0].Writes, event.Writes), event)
			version = event.ID.getVersion()
			c.checkUniqueValue(ruleOneTermPerVersion, version, event.ID, event)
			lastVersions[fmt.Sprint(selection)] = version
		}
	}
	final := c.model.byUniqueKey[newTransaction(finalClientID, 1).Writes[0].Key]
	for _, selection := range watchSelections {
		lastVersion := lastVersions[fmt.Sprint(selection)]
		c.checkRule(ruleWatchesFinish, final != nil && lastVersion >= final.ID.getVersion(), []any{selection, lastVersion, final})
	}
}

// checkFinalScans requires a last page from every node that received any request.
func checkFinalScans(results *ruleResults, operations []*operation) {
	isScanned := map[int]bool{}
	for _, o := range operations {
		isScanned[o.NodeIndex] = isScanned[o.NodeIndex] || o.Mode == modeFinal && o.isSuccessful() && !o.Response.HasMore
	}
	for nodeIndex, isComplete := range isScanned {
		results.checkRule(ruleNodesRecover, isComplete, map[string]int{"node_index": nodeIndex})
	}
}
