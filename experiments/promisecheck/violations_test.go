//go:build process

package main

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	unusedID  = transactionID("9.999999999")
	unusedKey = "unused"
)

// operationViolation turns any operation that isCandidate into one that violates rule. It must not modify shared slices.
type operationViolation struct {
	rule        *rule
	isCandidate func(*operation) bool
	alter       func(*operation)
}

func selectOperations(kind operationKind, mode operationMode, statusCode int) func(*operation) bool {
	return func(o *operation) bool { return o.Kind == kind && o.Mode == mode && o.StatusCode == statusCode }
}

var (
	isCommit     = selectOperations(kindWrite, modeDefault, http.StatusOK)
	isRefusal    = selectOperations(kindWrite, modeDefault, http.StatusConflict)
	isGet        = selectOperations(kindGet, modeDefault, http.StatusOK)
	isReceipt    = selectOperations(kindReceipt, modeDefault, http.StatusOK)
	isRevocation = selectOperations(kindRevokePrincipal, modeDefault, http.StatusOK)
)

func isOnlyAttempt(o *operation) bool { return isCommit(o) && o.Transaction.ClientID == "" }
func isCommittedStatus(o *operation) bool {
	return o.Kind == kindTransactionStatus && o.Response.Status == "committed"
}
func isLeaderStatus(o *operation) bool { return o.Response.Role == "leader" }
func isLongHistory(o *operation) bool  { return o.Kind == kindHistory && len(o.Response.Items) > 1 }
func isLongScan(o *operation) bool     { return o.Kind == kindScan && len(o.Response.Items) > 2 }
func isLongWatch(o *operation) bool    { return len(o.Events) > 3 && len(o.Events[1].Writes) > 0 }

func shiftTimes(offset time.Duration) func(*operation) {
	return func(o *operation) { o.StartTime, o.EndTime = o.StartTime.Add(offset), o.EndTime.Add(offset) }
}

func setStatusCode(statusCode int) func(*operation) {
	return func(o *operation) { o.StatusCode = statusCode }
}

func makeStatusStale(o *operation) {
	o.Response.Status, o.StartTime = "pending", o.StartTime.Add(time.Hour)
}

func refuseAsOf(o *operation) {
	o.StatusCode, o.Response.Error.Message = http.StatusBadRequest, `unknown query parameter "as_of"`
}

func dropFirstItem(o *operation) { o.Response.Items = o.Response.Items[1:] }
func extendRecord(o *operation)  { o.Response.Record = append(slices.Clone(o.Response.Record), 0) }

var operationViolations = []operationViolation{
	{ruleDurability, isRefusal, func(o *operation) { o.StatusCode, o.Response.ID = http.StatusOK, unusedID }},
	{ruleRefusalHasNoRecord, isCommit, func(o *operation) { o.StatusCode, o.Response.Outcome = http.StatusConflict, "refused" }},
	{ruleUnsubmittedWrite, isOnlyAttempt, func(o *operation) { o.StatusCode, o.Response.Outcome = http.StatusServiceUnavailable, "not_submitted" }},
	{ruleRecordWasSent, isOnlyAttempt, func(o *operation) { o.Transaction.Writes = o.Transaction.Writes[:1] }},
	{ruleOneRequestPerID, isOnlyAttempt, func(o *operation) { o.Transaction.Writes = []write{{Key: unusedKey}} }},
	{ruleConditionHeld, isOnlyAttempt, func(o *operation) { o.Transaction.Conditions = []condition{{Key: unusedKey, Value: "x"}} }},
	{ruleRefusalIsJustified, isRefusal, func(o *operation) { o.Transaction.Conditions = []condition{{Key: unusedKey, Exists: new(false)}} }},
	{ruleRequestExpiry, func(o *operation) bool { return isCommit(o) && o.HighestRequestNumber < retainedOutcomeCount }, setStatusCode(http.StatusGone)},
	{ruleRequestConflict, selectOperations(kindWrite, modeConflict, http.StatusUnprocessableEntity), func(o *operation) { o.Mode = modeDefault }},
	{ruleLinearizableWrite, isOnlyAttempt, shiftTimes(time.Hour)},
	{ruleLinearizableRead, isGet, shiftTimes(time.Hour)},
	{ruleSessionOrder, selectOperations(kindGet, modeSession, http.StatusOK), func(o *operation) { o.ID = unusedID }},
	{ruleAsOf, selectOperations(kindGet, modeAsOf, http.StatusOK), func(o *operation) { o.Response.ReadAt = unusedID }},
	{ruleReadContent, isGet, func(o *operation) { o.Response.Value += "x" }},
	{ruleReadContent, isGet, setStatusCode(http.StatusNotFound)},
	{ruleReadContent, func(o *operation) bool { return o.Kind == kindMultiGet && len(o.Response.Items) > 0 }, dropFirstItem},
	{ruleScanContent, isLongScan, dropFirstItem},
	{ruleScanContent, isLongScan, func(o *operation) { o.Response.Items, o.Response.HasMore = o.Response.Items[:1], false }},
	{ruleHistoryContent, isLongHistory, dropFirstItem},
	{ruleHistoryContent, isLongHistory, func(o *operation) { o.Response.Items, o.Response.HasMore = o.Response.Items[:1], false }},
	{ruleHistoryContent, isLongHistory, func(o *operation) { o.Response.Items, o.Response.HasMore = nil, true }},
	{ruleWatchContent, isLongWatch, func(o *operation) { o.Events = o.Events[2:] }},
	{ruleWatchContent, isLongWatch, func(o *operation) { o.Events = slices.Concat(o.Events[:2], o.Events[1:]) }},
	{ruleReceipt, isReceipt, extendRecord},
	{ruleReceipt, isReceipt, func(o *operation) {
		text, signatures, _ := strings.Cut(o.Response.Checkpoint, "\n\n")
		o.Response.Checkpoint = text + "\n\n" + strings.Repeat(strings.SplitAfter(signatures, "\n")[0], 3)
	}},
	{ruleFinalStatus, isCommittedStatus, func(o *operation) { o.Response.Status = "invalid" }},
	{ruleStatusOrder, isCommittedStatus, makeStatusStale},
	{ruleOneTermPerVersion, isCommit, func(o *operation) { o.Response.ID = "9" + o.Response.ID }},
	{ruleOneRootPerVersion, func(o *operation) bool { return o.Response.Root != "" }, func(o *operation) { o.Response.Root = "x" }},
	{ruleOneLeaderPerTerm, isLeaderStatus, func(o *operation) { o.NodeIndex++ }},
	{ruleArchiveLag, isLeaderStatus, func(o *operation) { o.Response.Archive.LagSeconds = 11 }},
	{ruleStatusCode, isGet, setStatusCode(http.StatusInternalServerError)},
	{ruleStatusCode, isGet, refuseAsOf},
	{ruleTimeTooEarly, isOnlyAttempt, shiftTimes(time.Hour)},
	{ruleTimeTooLate, isOnlyAttempt, shiftTimes(-time.Hour)},
	{ruleNewCredential, func(o *operation) bool { return o.Principal != "" && o.StatusCode == http.StatusUnauthorized }, shiftTimes(-time.Hour)},
	{ruleRights, selectOperations(kindForbiddenGet, modeDefault, http.StatusForbidden), setStatusCode(http.StatusNotFound)},
	{ruleRecordAfterRevocation, isRevocation, func(o *operation) { o.Response.ID = genesisID }},
	{ruleReadAfterRevocation, isRevocation, func(o *operation) { o.Response.ID = genesisID }},
	{ruleRevokedRequest, selectOperations(kindWrite, modeDefault, http.StatusUnauthorized), setStatusCode(http.StatusOK)},
}

// inputViolations may modify the slices of their argument, but no operation or record.
var inputViolations = map[*rule]func(*checkInput, *checkOptions){
	ruleOneRecordPerRequest: func(input *checkInput, _ *checkOptions) {
		input.records = append(input.records, new(*input.records[0]))
		input.records[len(input.records)-1].ID = unusedID
	},
	ruleStreamOrder: func(input *checkInput, _ *checkOptions) {
		input.records = slices.DeleteFunc(input.records, func(record *transaction) bool { return record.RequestNumber == 2 })
	},
	ruleTimeOrder: func(input *checkInput, _ *checkOptions) {
		input.records[1] = new(*input.records[1])
		input.records[1].Time = input.records[0].Time.Add(-time.Microsecond)
	},
	ruleNodesRecover: func(input *checkInput, _ *checkOptions) {
		input.operations = slices.DeleteFunc(input.operations, func(o *operation) bool { return o.Mode == modeFinal && o.NodeIndex == 0 })
	},
	ruleWatchesFinish: func(input *checkInput, _ *checkOptions) {
		input.operations = slices.DeleteFunc(input.operations, func(o *operation) bool { return o.Kind == kindWatch && o.Keys[0] == keyPrefix })
	},
	ruleMinority:       func(_ *checkInput, options *checkOptions) { options.isolations = []isolation{{EndTime: time.Now()}} },
	ruleFaultsRecorded: func(_ *checkInput, options *checkOptions) { options.minTermCount = 1000 },
}

var restorationViolations = []operationViolation{
	{ruleRestoredRevocation, func(o *operation) bool { return o.Response.Revoked }, func(o *operation) { o.Response.Revoked = false }},
	{ruleOldRequest, isCommit, func(o *operation) { o.Response.ID = unusedID }},
	{ruleOldStatus, isCommittedStatus, func(o *operation) { o.Response.Status = "invalid" }},
	{ruleOldReceipt, isReceipt, extendRecord},
	{ruleScanContent, isLongScan, dropFirstItem},
}
