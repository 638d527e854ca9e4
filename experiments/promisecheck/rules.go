package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

const maxExamplesPerRule = 4

// ruleScope says which command must evaluate a rule at least once. A run that does not has checked too little, and fails.
type ruleScope int

const (
	// scopeOptional is for a rule that needs a particular fault, flag or duration.
	scopeOptional ruleScope = iota
	scopeCheck
	scopeRestored
)

type rule struct {
	scope       ruleScope
	description string
}

var allRules []*rule

func defineRule(scope ruleScope, description string) *rule {
	allRules = append(allRules, &rule{scope, description})
	return allRules[len(allRules)-1]
}

var (
	ruleDurability          = defineRule(scopeCheck, "an acknowledged write is in the ledger")
	ruleRefusalHasNoRecord  = defineRule(scopeCheck, "a refused write has no record")
	ruleUnsubmittedWrite    = defineRule(scopeCheck, "a write that was not submitted has no record")
	ruleRecordWasSent       = defineRule(scopeCheck, "a record equals a request")
	ruleOneRecordPerRequest = defineRule(scopeCheck, "a request has at most one record")
	ruleOneRequestPerID     = defineRule(scopeCheck, "a transaction ID names one request")
	ruleConditionHeld       = defineRule(scopeCheck, "the conditions of a record held")
	ruleRefusalIsJustified  = defineRule(scopeCheck, "a refusal had its cause during the request")
	ruleStreamOrder         = defineRule(scopeCheck, "the lines of a stream execute in order")
	ruleRequestExpiry       = defineRule(scopeOptional, "only an outcome below the 1,024 highest expires")
	ruleRequestConflict     = defineRule(scopeCheck, "only other content conflicts")
	ruleRequestOrder        = defineRule(scopeCheck, "ordered requests execute in order")
	ruleSuperseded          = defineRule(scopeCheck, "only a higher number supersedes a request")
	ruleRefusalDetails      = defineRule(scopeCheck, "a refusal lists the failures of one state")
	ruleOneRefusal          = defineRule(scopeCheck, "every retry gets the same refusal")
	rulePrefixConditionHeld = defineRule(scopeCheck, "the prefix conditions of a record held")
	ruleCreateOnly          = defineRule(scopeCheck, "the right create replaces no value")
	ruleRulesHeld           = defineRule(scopeCheck, "a record violates no rule")
	ruleRecordedSum         = defineRule(scopeCheck, "an addition stores its sum, within its bounds")
	ruleReportedSum         = defineRule(scopeCheck, "a response has the sums of its record")

	ruleSettingsChange     = defineRule(scopeCheck, "an acknowledged change of rules or retention is in the ledger")
	ruleExpiryWasDue       = defineRule(scopeCheck, "no key expires early or without a policy")
	ruleCutCount           = defineRule(scopeCheck, "a cut states the number of keys that it removes")
	ruleDeleteWasRequested = defineRule(scopeCheck, "a delete by prefix removes no key that follows through")
	ruleDeletionCompletes  = defineRule(scopeCheck, "a completed delete by prefix leaves no earlier key")

	ruleStandbyRead       = defineRule(scopeOptional, "a default read of a standby includes all earlier answers")
	ruleStandbyWrite      = defineRule(scopeOptional, "a standby decides no write")
	ruleAsOfTime          = defineRule(scopeCheck, "as_of with a time reads the records up to that time")
	ruleLinearizableWrite = defineRule(scopeCheck, "a write follows all earlier answers")
	ruleLinearizableRead  = defineRule(scopeCheck, "a default read includes all earlier answers")
	ruleSessionOrder      = defineRule(scopeCheck, "a session read includes its token")
	ruleAsOf              = defineRule(scopeCheck, "as_of reads that committed ID")
	ruleMinority          = defineRule(scopeOptional, "an isolated node answers no write or default read")
	ruleReadContent       = defineRule(scopeCheck, "a get equals the ledger")
	ruleScanContent       = defineRule(scopeCheck, "a scan equals the ledger")
	ruleHistoryContent    = defineRule(scopeCheck, "a history equals the ledger")
	ruleWatchContent      = defineRule(scopeCheck, "a watch equals the ledger")
	ruleReceipt           = defineRule(scopeCheck, "a receipt verifies")

	ruleFinalStatus       = defineRule(scopeCheck, "a final status agrees with the ledger")
	ruleStatusOrder       = defineRule(scopeOptional, "a committed ID is never pending or unknown again")
	ruleOneTermPerVersion = defineRule(scopeCheck, "a committed version has one term")
	ruleOneRootPerVersion = defineRule(scopeCheck, "a version has one root")
	ruleOneLeaderPerTerm  = defineRule(scopeCheck, "a term has one leader")
	ruleStatusCode        = defineRule(scopeCheck, "a status code is documented")

	ruleTimeOrder    = defineRule(scopeCheck, "record times never decrease")
	ruleTimeTooEarly = defineRule(scopeCheck, "a record's time follows its request")
	ruleTimeTooLate  = defineRule(scopeCheck, "a record's time precedes its acknowledgement")

	ruleNewCredential         = defineRule(scopeCheck, "a new credential works at once")
	ruleRights                = defineRule(scopeCheck, "a read outside the grants fails")
	ruleRecordAfterRevocation = defineRule(scopeCheck, "no record of a principal follows its revocation")
	ruleReadAfterRevocation   = defineRule(scopeCheck, "a principal reads no state after its revocation")
	ruleRevokedRequest        = defineRule(scopeCheck, "a request with a revoked credential fails")

	ruleNodesRecover   = defineRule(scopeCheck, "every node serves at the end")
	ruleWatchesFinish  = defineRule(scopeCheck, "every watch reaches the end")
	ruleArchiveLag     = defineRule(scopeOptional, "the leader's archive lag is within -max-archive-lag")
	ruleFaultsRecorded = defineRule(scopeCheck, "the history spans -min-terms and every -isolated interval")

	ruleRestoredWrite      = defineRule(scopeRestored, "an acknowledged write is kept")
	ruleRestoredRevocation = defineRule(scopeRestored, "a revocation is kept")
	ruleOldRequest         = defineRule(scopeRestored, "an old request does not execute")
	ruleOldStatus          = defineRule(scopeRestored, "an old ID is committed if it was kept, and otherwise invalid")
	ruleOldReceipt         = defineRule(scopeRestored, "exactly the kept transactions have receipts")
)

type ruleResult struct {
	evaluationCount, violationCount int
	examples                        []any
	valuesByKey                     map[string]string
}

// ruleResults is not safe for concurrent use.
type ruleResults struct {
	byRule map[*rule]*ruleResult
	// exemptionCounts counts the answers to which a rule was not applied, by reason.
	exemptionCounts map[string]int
}

func newRuleResults() *ruleResults {
	results := &ruleResults{byRule: map[*rule]*ruleResult{}, exemptionCounts: map[string]int{}}
	for _, checked := range allRules {
		results.byRule[checked] = &ruleResult{valuesByKey: map[string]string{}}
	}
	return results
}

func (r *ruleResults) checkRule(checked *rule, isSatisfied bool, subject any) bool {
	result := r.byRule[checked]
	if result.evaluationCount++; !isSatisfied {
		if result.violationCount++; result.violationCount <= maxExamplesPerRule {
			result.examples = append(result.examples, subject)
		}
	}
	return isSatisfied
}

// checkUniqueValue requires every call with this rule and key to have the same value.
func (r *ruleResults) checkUniqueValue(checked *rule, key, value, subject any) {
	values := r.byRule[checked].valuesByKey
	previous, isKnown := values[fmt.Sprint(key)]
	values[fmt.Sprint(key)] = fmt.Sprint(value)
	r.checkRule(checked, !isKnown || previous == fmt.Sprint(value), subject)
}

// printResults returns an error if a rule was violated, or if one of scope was never evaluated.
func (r *ruleResults) printResults(output io.Writer, scope ruleScope) (err error) {
	fmt.Fprintf(output, "%10s %10s  RULE\n", "CHECKED", "VIOLATED")
	for _, checked := range allRules {
		result := r.byRule[checked]
		if result.evaluationCount > 0 {
			fmt.Fprintf(output, "%10d %10d  %s\n", result.evaluationCount, result.violationCount, checked.description)
		} else if checked.scope == scope {
			err = errors.Join(err, fmt.Errorf("never evaluated: %s", checked.description))
		}
		for _, example := range result.examples {
			err = errors.Join(err, fmt.Errorf("violated: %s: %.1000s", checked.description, encodeJSON(example)))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(r.exemptionCounts)) {
		fmt.Fprintf(output, "not judged: %d of %s\n", r.exemptionCounts[reason], reason)
	}
	return err
}
