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

func selectRefusals(code string) func(*operation) bool {
	return func(o *operation) bool { return o.Kind == kindWrite && o.Response.Error.Code == code }
}

// selectScans selects the pages with at least two keys.
func selectScans(hasOption func(scanOptions) bool) func(*operation) bool {
	return func(o *operation) bool {
		return o.Kind == kindScan && hasOption(o.Scan) && len(o.Response.Items)+o.Response.Count > 1
	}
}

var (
	isCommit     = selectOperations(kindWrite, modeDefault, http.StatusOK)
	isRefusal    = selectRefusals("condition_failed")
	isGet        = selectOperations(kindGet, modeDefault, http.StatusOK)
	isReceipt    = selectOperations(kindReceipt, modeDefault, http.StatusOK)
	isRevocation = selectOperations(kindRevokePrincipal, modeDefault, http.StatusOK)
)

func isOnlyAttempt(o *operation) bool {
	return isCommit(o) && o.Transaction.ClientID == "" && o.Transaction.IdempotencyKey == "" && len(o.Transaction.Writes) > 1
}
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

func hasListedValue(o *operation) bool {
	return o.Response.Error.HasAllFailures && o.Response.Error.Failures[0].Value != ""
}

func alterListedValue(o *operation) {
	o.Response.Error.Failures = slices.Clone(o.Response.Error.Failures)
	o.Response.Error.Failures[0].Value += "x"
}

func hasSums(o *operation) bool         { return len(o.Response.Sums) > 0 }
func isOrderedCommit(o *operation) bool { return isCommit(o) && o.Transaction.After != nil }
func isCompletedDeletion(o *operation) bool {
	return o.Kind == kindDeletePrefix && o.isSuccessful() && !o.Response.HasMore && o.Response.ID != ""
}

// alterRecords replaces every record by an altered copy.
func alterRecords(alter func(*transaction)) func(*checkInput, *checkOptions) {
	return func(input *checkInput, _ *checkOptions) {
		for index, record := range input.records {
			input.records[index] = new(*record)
			input.records[index].Writes = slices.Clone(record.Writes)
			alter(input.records[index])
		}
	}
}

// alterSettings replaces text in every value of systemKey.
func alterSettings(systemKey, oldText, newText string) func(*checkInput, *checkOptions) {
	return alterRecords(func(record *transaction) {
		if change := &record.Writes[0]; change.SystemKey == systemKey {
			change.Value = strings.Replace(change.Value, oldText, newText, 1)
		}
	})
}

// alterRequests replaces every attempt of a write by an altered copy.
func alterRequests(alter func(*transaction)) func(*checkInput, *checkOptions) {
	return func(input *checkInput, _ *checkOptions) {
		for index, o := range input.operations {
			if o.Kind == kindWrite {
				input.operations[index] = new(*o)
				alter(&input.operations[index].Transaction)
			}
		}
	}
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
	{ruleRequestConflict, selectOperations(kindWrite, modeConflict, http.StatusUnprocessableEntity), setStatusCode(http.StatusOK)},
	{ruleRecordWasSent, isOrderedCommit, func(o *operation) { o.Transaction.Session, o.StartTime = "other", o.StartTime.Add(-time.Hour) }},
	{ruleSuperseded, selectRefusals("request_superseded"), func(o *operation) { o.Transaction.RequestNumber += 1e6 }},
	{ruleRefusalDetails, hasListedValue, alterListedValue},
	{ruleRefusalIsJustified, selectRefusals("already_exists"), func(o *operation) { o.Transaction.Writes = o.Transaction.Writes[:1] }},
	{ruleRefusalIsJustified, selectRefusals("rule_violated"), func(o *operation) { o.Transaction.Writes = o.Transaction.Writes[:1] }},
	{rulePrefixConditionHeld, isOnlyAttempt, func(o *operation) {
		o.Transaction.Conditions = []condition{{Prefix: uniqueKeyPrefix, Exists: new(false)}}
	}},
	{ruleReportedSum, hasSums, func(o *operation) { o.Response.Sums = nil }},
	{ruleSettingsChange, selectOperations(kindPutSettings, modeDefault, http.StatusOK), func(o *operation) { o.Settings.Rules = []writeRule{{}} }},
	{ruleDeletionCompletes, isCompletedDeletion, func(o *operation) { o.Keys = []string{uniqueKeyPrefix} }},
	{ruleStandbyRead, isGet, func(o *operation) { o.IsOnStandby = true; shiftTimes(time.Hour)(o) }},
	{ruleStandbyWrite, isCommit, func(o *operation) { o.IsOnStandby = true }},
	{ruleAsOfTime, selectOperations(kindGet, modeAsOfTime, http.StatusOK), func(o *operation) { o.AsOfTime = o.AsOfTime.Add(time.Hour) }},
	{ruleScanContent, selectScans(func(s scanOptions) bool { return s.IsReverse && !s.IsCountOnly }), func(o *operation) { o.Scan.IsReverse = false }},
	{ruleScanContent, selectScans(func(s scanOptions) bool { return s.IsKeysOnly }), func(o *operation) { o.Scan.IsKeysOnly = false }},
	{ruleScanContent, selectScans(func(s scanOptions) bool { return s.IsCountOnly }), func(o *operation) { o.Response.Count-- }},
	{ruleScanContent, isLongScan, func(o *operation) { o.Scan.EndBefore = o.Response.Items[1].Key }},
	{ruleWatchContent, func(o *operation) bool { return isLongWatch(o) && o.Partition.Count > 0 }, func(o *operation) { o.Partition.Index++ }},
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
		input.records = append(input.records, new(*input.records[slices.IndexFunc(input.records, (*transaction).isRequest)]))
		input.records[len(input.records)-1].ID = unusedID
	},
	ruleStreamOrder: func(input *checkInput, _ *checkOptions) {
		input.records = slices.DeleteFunc(input.records, func(record *transaction) bool { return record.RequestNumber == 2 })
	},
	ruleRequestOrder: alterRequests(func(sent *transaction) {
		if sent.After != nil {
			sent.After = new(sent.RequestNumber)
		}
	}),
	ruleRecordedSum: alterRequests(func(sent *transaction) {
		sent.Writes = slices.Clone(sent.Writes)
		for index := range sent.Writes {
			sent.Writes[index].Add *= 2
		}
	}),
	ruleOneRefusal: func(input *checkInput, _ *checkOptions) {
		retry := *input.operations[slices.IndexFunc(input.operations, isRefusal)]
		retry.Response.Error.Code = "out_of_bounds"
		input.operations = append(input.operations, &retry)
	},
	ruleCreateOnly: func(input *checkInput, _ *checkOptions) {
		index := slices.IndexFunc(input.records, func(record *transaction) bool { return record.Principal == creatorName })
		duplicate := *input.records[index]
		duplicate.ID = unusedID
		input.records = append(input.records, &duplicate)
	},
	ruleRulesHeld:    alterSettings(systemKeyRules, holdRule.RequiresAbsent, uniqueKeyPrefix),
	ruleExpiryWasDue: alterSettings(systemKeyRetention, `"seconds":`, `"seconds":10`),
	ruleCutCount:     alterSettings(systemKeyCuts, `"removed_count":`, `"removed_count":10`),
	ruleDeleteWasRequested: func(input *checkInput, _ *checkOptions) {
		input.operations = slices.DeleteFunc(input.operations, func(o *operation) bool { return o.Kind == kindDeletePrefix })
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
