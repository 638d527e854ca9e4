package main

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// refusal is the zero value for a transaction that executes.
type refusal struct {
	code     string
	failures []failure
}

// evaluateRequest decides the transaction of o on the state at version, in the documented order of the checks.
func (m *ledgerModel) evaluateRequest(o *operation, version int64) refusal {
	writes := o.Transaction.Writes
	if failures := m.listFalseConditions(o.Transaction.Conditions, version); len(failures) > 0 {
		return refusal{"condition_failed", failures}
	}
	if failures := m.listReplacements(writes, version); o.Principal == creatorName && len(failures) > 0 {
		return refusal{"already_exists", failures}
	}
	if failures := m.listViolations(writes, version); len(failures) > 0 {
		if o.Principal == creatorName { // It may read no key.
			for index := range failures {
				failures[index].item = item{}
			}
		}
		return refusal{"rule_violated", failures}
	}
	for _, change := range writes {
		if _, code := m.computeSum(change, version); change.Add != 0 && code != "" {
			return refusal{code: code}
		}
	}
	return refusal{}
}

func (m *ledgerModel) listFalseConditions(conditions []condition, version int64) (failures []failure) {
	for index, required := range conditions {
		keys, found := []string{required.Key}, item{write: write{Key: required.Key}}
		if required.Prefix != "" {
			keys = m.listKeys(required.Prefix)
		}
		items := m.getItems(keys, version)
		if len(items) > 0 {
			found = items[0]
		}
		isSatisfied := len(items) > 0 && (found.Value == required.Value || found.ID == required.ID)
		if required.Exists != nil {
			isSatisfied = *required.Exists == (len(items) > 0)
		}
		if !isSatisfied {
			failures = append(failures, failure{Index: index, Prefix: required.Prefix, item: found})
		}
	}
	return failures
}

// listReplacements omits the values, which the creator may not read.
func (m *ledgerModel) listReplacements(writes []write, version int64) (failures []failure) {
	for index, change := range writes {
		if len(m.getItems([]string{change.Key}, version)) > 0 {
			failures = append(failures, failure{Index: index, item: item{write: write{Key: change.Key}}})
		}
	}
	return failures
}

func (m *ledgerModel) listViolations(writes []write, version int64) (failures []failure) {
	for index, change := range writes {
		for _, applied := range m.getSettings(systemKeyRules, version).Rules {
			rest, isMatch := strings.CutPrefix(change.Key, strings.TrimSuffix(applied.Write, "{id}"))
			id, _, _ := strings.Cut(rest, "/")
			prefix := strings.Replace(applied.RequiresAbsent, "{id}", id, 1)
			if holds := m.getItems(m.listKeys(prefix), version); isMatch && len(holds) > 0 {
				failures = append(failures, failure{Index: index, Rule: applied.Name, Prefix: prefix, item: holds[0]})
			}
		}
	}
	return failures
}

// computeSum returns the new value of addition, or the code of its refusal.
func (m *ledgerModel) computeSum(addition write, version int64) (sum, code string) {
	total := addition.Add
	for _, put := range m.getItems([]string{addition.Key}, version) {
		number, err := strconv.ParseInt(put.Value, 10, 64)
		if err != nil {
			return "", "not_an_integer"
		}
		total += number
	}
	if total < addition.Min || total > addition.Max {
		return "", "out_of_bounds"
	}
	return strconv.FormatInt(total, 10), ""
}

// checkExecution evaluates the request of first on the state that precedes its record.
func (c *checker) checkExecution(record *transaction, first *operation) {
	version, subject := record.ID.getVersion()-1, []any{record.ID, first}
	for _, required := range first.Transaction.Conditions {
		checked := ruleConditionHeld
		if required.Prefix != "" {
			checked = rulePrefixConditionHeld
		}
		c.checkRule(checked, len(c.model.listFalseConditions([]condition{required}, version)) == 0, subject)
	}
	if first.Principal == creatorName {
		c.checkRule(ruleCreateOnly, len(c.model.listReplacements(record.Writes, version)) == 0, subject)
	}
	for index, change := range first.Transaction.Writes {
		if strings.HasPrefix(change.Key, guardedKeyPrefix) {
			c.checkRule(ruleRulesHeld, len(c.model.listViolations([]write{change}, version)) == 0, subject)
		}
		if change.Add != 0 {
			sum, code := c.model.computeSum(change, version)
			c.checkRule(ruleRecordedSum, code == "" && record.Writes[index] == write{Key: change.Key, Value: sum}, subject)
		}
	}
}

func (c *checker) checkSums(o *operation, record *transaction) {
	expected := map[string]string{}
	for index, change := range o.Transaction.Writes {
		if change.Add != 0 && index < len(record.Writes) {
			expected[change.Key] = record.Writes[index].Value
		}
	}
	if len(expected)+len(o.Response.Sums) > 0 {
		c.checkRule(ruleReportedSum, maps.Equal(expected, o.Response.Sums), o)
	}
}

// checkRefusal requires one state, from minVersion until the end of o, that gives the code and the failures of o.
func (c *checker) checkRefusal(o *operation, minVersion int64) {
	actual, key := o.Response.Error, o.Transaction.getUniqueKey()
	c.checkUniqueValue(ruleOneRefusal, key, actual.Code, o)
	if actual.HasAllFailures {
		c.checkUniqueValue(ruleOneRefusal, key+" failures", actual.Failures, o)
	}
	earlier, _ := c.model.splitRecords(minVersion)
	possible := c.model.records[:max(c.countPossibleRecords(o.EndTime), len(earlier))]
	if actual.Code == "request_superseded" {
		isSuperseded, publicID := false, o.Transaction.getPublicID()
		for index := len(possible) - 1; index >= 0 && !isSuperseded; index-- {
			isSuperseded = strings.HasPrefix(possible[index].ClientID, publicID) && possible[index].RequestNumber > o.Transaction.RequestNumber
		}
		c.checkRule(ruleSuperseded, isSuperseded && o.Transaction.After != nil, o)
		return
	}
	hasCause := false
	isExplainedAt := func(version int64) bool {
		expected := c.model.evaluateRequest(o, version)
		hasCause = hasCause || expected.code == actual.Code
		if !actual.HasAllFailures {
			expected.failures = expected.failures[:min(len(actual.Failures), len(expected.failures))]
		}
		return expected.code == actual.Code && slices.Equal(expected.failures, actual.Failures)
	}
	isExplained := isExplainedAt(minVersion) || slices.ContainsFunc(possible[len(earlier):], func(record *transaction) bool { return isExplainedAt(record.ID.getVersion()) })
	if c.checkRule(ruleRefusalIsJustified, hasCause, o) && (len(actual.Failures) > 0 || actual.HasAllFailures) {
		c.checkRule(ruleRefusalDetails, isExplained, o)
	}
}
