package client

// FailedCheck is a condition that did not hold, or a write that was forbidden, with the committed state that refused it.
type FailedCheck struct {
	// Index is that of the condition for ErrConditionFailed, and otherwise that of the write.
	Index int
	// Rule is the name of the rule, for ErrRuleViolated.
	Rule string
	// Prefix is set for a rule and for a condition on a prefix. Key is then the first key under it, if there was one and the caller may read the prefix.
	Prefix string
	Key    string
	Value  []byte
	// TransactionID wrote Value. It is zero if Key had no value, or if the caller may not read it.
	TransactionID TransactionID
	// IsValueOmitted is set if Value is nil because of a size limit. GetAsOf with TransactionID returns it.
	IsValueOmitted bool
}

// getCommittedID returns the highest ID that e, which may be nil, shows to be committed. A node without read_at in a refusal names only those of its failures.
func (e *Error) getCommittedID() (highest TransactionID) {
	if e == nil {
		return highest
	}
	if highest = e.ReadAt; e.committedID.IsAfter(highest) {
		highest = e.committedID
	}
	for _, check := range e.Failures {
		if check.TransactionID.IsAfter(highest) {
			highest = check.TransactionID
		}
	}
	return highest
}

type failedCheckBody struct {
	itemBody
	Index          int    `json:"index"`
	Rule           string `json:"rule"`
	Prefix         string `json:"prefix"`
	IsValueOmitted bool   `json:"value_omitted"`
}

func convertFailedChecks(bodies []failedCheckBody) (checks []FailedCheck) {
	for _, body := range bodies {
		check := FailedCheck{Index: body.Index, Rule: body.Rule, Prefix: body.Prefix, Key: body.Key, TransactionID: body.TransactionID, IsValueOmitted: body.IsValueOmitted}
		if !body.TransactionID.IsZero() && !body.IsValueOmitted {
			check.Value = body.convertToItem(TransactionID{}).Value
		}
		checks = append(checks, check)
	}
	return checks
}
