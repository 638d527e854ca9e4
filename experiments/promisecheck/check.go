package main

import (
	"cmp"
	"crypto/ed25519"
	"net/http"
	"slices"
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
}

func checkHistory(operations []*operation, records []*transaction, options checkOptions) *ruleResults {
	c := &checker{newRuleResults(), options, newHistory(operations), newLedgerModel(records)}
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
	lastStreamNumbers, previousTime := map[string]int{}, time.Time{}
	for _, record := range c.model.records {
		key, version := record.getUniqueKey(), record.ID.getVersion()
		c.checkRule(ruleOneRecordPerRequest, c.model.byUniqueKey[key] == record, record)
		c.checkUniqueValue(ruleOneTermPerVersion, version, record.ID, record)
		c.checkUniqueValue(ruleOneRequestPerID, record.ID, key, record)
		c.checkRule(ruleTimeOrder, !record.Time.Before(previousTime), record)
		previousTime = record.Time

		first := c.history.firstAttempts[key]
		if !c.checkRule(ruleRecordWasSent, first != nil && c.isRecordOf(first, record), record) {
			continue
		}
		c.checkRule(ruleTimeTooEarly, first.StartTime.Sub(record.Time) < maxClockError, []any{record, first})
		for _, required := range first.Transaction.Conditions {
			c.checkRule(ruleConditionHeld, c.model.isSatisfied(required, version-1), first)
		}
		if first.Mode == modeStream {
			c.checkRule(ruleStreamOrder, record.RequestNumber == lastStreamNumbers[record.ClientID]+1, record)
			lastStreamNumbers[record.ClientID] = record.RequestNumber
		}
		if revocation := c.history.revocations[record.Principal]; revocation != nil {
			c.checkRule(ruleRecordAfterRevocation, version < revocation.Response.ID.getVersion(), record)
		}
	}
}

func (c *checker) isRecordOf(o *operation, record *transaction) bool {
	sent := &o.Transaction
	return o.Mode != modeConflict && slices.Equal(sent.Writes, record.Writes) && record.Principal == cmp.Or(o.Principal, c.options.adminName) &&
		(sent.ClientID == "" || sent.ClientID == record.ClientID && sent.RequestNumber == record.RequestNumber)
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
	switch {
	case o.Kind == kindWrite:
		c.checkWrite(o)
	case o.Kind == kindForbiddenGet:
		c.checkRule(ruleRights, !o.isSuccessful() && o.StatusCode != http.StatusNotFound, o)
	case o.isAnsweredRead():
		c.checkRead(o)
	case !o.isSuccessful():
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
			c.checkRule(ruleTimeTooLate, record.Time.Sub(o.EndTime) < maxClockError, []any{record, o})
		}
	case o.Response.Outcome == "refused":
		c.checkRule(ruleRefusalHasNoRecord, record == nil, o)
		c.checkRule(ruleRefusalIsJustified, slices.ContainsFunc(o.Transaction.Conditions, func(required condition) bool { return c.wasFalse(required, minVersion, o.EndTime) }), o)
	case o.StatusCode == http.StatusGone:
		c.checkRule(ruleRequestExpiry, o.Transaction.ClientID != "" && o.HighestRequestNumber-o.Transaction.RequestNumber >= retainedOutcomeCount, o)
	case o.StatusCode == http.StatusUnprocessableEntity:
		c.checkRule(ruleRequestConflict, o.Mode == modeConflict, o)
	case o.Response.Outcome == "not_submitted" && (o.Transaction.ClientID == "" || o.Principal != ""): // These have one attempt.
		c.checkRule(ruleUnsubmittedWrite, record == nil, o)
	}
}

// wasFalse reports whether required was false at minVersion, or after a later write that was sent before endTime.
func (c *checker) wasFalse(required condition, minVersion int64, endTime time.Time) bool {
	_, laterWrites := c.model.splitWrites(required.Key, minVersion)
	for _, later := range laterWrites {
		if first := c.history.firstAttempts[c.model.byID[later.ID].getUniqueKey()]; first == nil || first.StartTime.After(endTime) {
			break
		}
		if !c.model.isSatisfied(required, later.ID.getVersion()) {
			return true
		}
	}
	return !c.model.isSatisfied(required, minVersion)
}

func (c *checker) checkRead(o *operation) {
	c.model.checkReadContent(c.ruleResults, o)
	switch version := o.Response.ReadAt.getVersion(); o.Mode {
	case modeSession:
		c.checkRule(ruleSessionOrder, version >= o.ID.getVersion(), o)
	case modeAsOf:
		c.checkRule(ruleAsOf, c.model.byID[o.ID] != nil && (o.Response.ReadAt == o.ID || o.Kind == kindHistory && version >= o.ID.getVersion()), o)
	default:
		c.checkRule(ruleLinearizableRead, version >= c.history.getObservedVersion(o.StartTime), o)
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
		version := o.ID.getVersion()
		for _, event := range o.Events {
			expected := c.model.listEvents(o.Keys[0], version, event.ID.getVersion())
			isProgress := len(event.Writes) == 0 && len(expected) == 0 && event.ID.getVersion() >= version
			c.checkRule(ruleWatchContent, isProgress || len(expected) == 1 && expected[0].ID == event.ID && slices.Equal(expected[0].Writes, event.Writes), event)
			version = event.ID.getVersion()
			c.checkUniqueValue(ruleOneTermPerVersion, version, event.ID, event)
			lastVersions[o.Keys[0]] = version
		}
	}
	final := c.model.byUniqueKey[newTransaction(finalClientID, 1).Writes[0].Key]
	for _, prefix := range watchedPrefixes {
		c.checkRule(ruleWatchesFinish, final != nil && lastVersions[prefix] >= final.ID.getVersion(), []any{prefix, lastVersions[prefix], final})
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
