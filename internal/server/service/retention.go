package service

import (
	"errors"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RetentionPolicy is a policy in a response.
type RetentionPolicy struct {
	ledger.RetentionPolicy
	// ExpiredThrough is the version through which the puts under the prefix have expired, or 0.
	ExpiredThrough ledger.Version `json:"expired_through"`
}

// RetentionList is all policies. TransactionID is an admin's last change, and absent if the ledger has never had a policy.
type RetentionList struct {
	Policies      []RetentionPolicy    `json:"policies"`
	TransactionID ledger.TransactionID `json:"transaction_id,omitzero"`
}

// RetentionChange sets the policy of one prefix, or removes it if Seconds is 0. TransactionID is that of the RetentionList to change.
type RetentionChange struct {
	Prefix  string `json:"prefix"`
	Seconds *int64 `json:"seconds"`
	// Confirm must equal Prefix if keys will expire earlier than before.
	Confirm       string               `json:"confirm"`
	TransactionID ledger.TransactionID `json:"transaction_id"`
}

// retentionView is the system keys that a change of the policies or of the rules depends on, at one version.
type retentionView struct {
	settings ledger.RetentionSettings
	cuts     ledger.Cuts
	rules    []ledger.Rule
	// These are the last writes of ledger.RetentionKey and ledger.RulesKey.
	policiesID, rulesID ledger.TransactionID
}

// readRetention is linearizable. It confirms the authorization, because a change that submits nothing still answers from the view.
func (s *Service) readRetention(call *Call) (view retentionView, _ *Error) {
	page, err := s.backend.GetItems(call, [][]byte{[]byte(ledger.RetentionKey), []byte(ledger.CutsKey), []byte(ledger.RulesKey)}, MaxPageBytes, Consistency{})
	for _, item := range page.Items {
		switch string(item.Key) {
		case ledger.RetentionKey:
			view.policiesID = item.ID
			view.settings = ledger.GetRetentionInForce(item.Value, item.ID)
		case ledger.CutsKey:
			var change ledger.CutChange
			change, err = ledger.DecodeCutChange(item.Value, item.ID.Version)
			view.cuts = change.Cuts
		default:
			view.rulesID = item.ID
			view.rules, _ = ledger.DecodeRules(item.Value) // An invalid value already refuses every write.
		}
	}
	if err != nil {
		return view, s.ConvertError(err)
	}
	return view, s.ConfirmAuthorization(call)
}

// newVersionCondition holds while id, which may be zero, is the last write of key.
func newVersionCondition(key string, id ledger.TransactionID) transaction.Condition {
	if id.IsZero() {
		return transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte(key)}
	}
	return transaction.Condition{Kind: transaction.IDEquals, Key: []byte(key), ID: id}
}

// checkRetentionOverlap keeps a key that a rule names from changing without a write, which the rule would not see.
func checkRetentionOverlap(policies []ledger.RetentionPolicy, rules []ledger.Rule) *Error {
	for _, policy := range policies {
		for _, rule := range rules {
			if policy.OverlapsRule(&rule) {
				return NewError(CodeChangeRefused, "the retention policy of prefix %q would remove keys of rule %q, which names %q and %q; a key can have only one of the two",
					policy.Prefix, rule.Name, rule.Write, rule.RequiresAbsent)
			}
		}
	}
	return nil
}

// GetRetention returns the current policies.
func (s *Service) GetRetention(call *Call) (RetentionList, *Error) {
	view, failure := s.readRetention(call)
	list := RetentionList{TransactionID: view.settings.ChangeID}
	for _, policy := range view.settings.Policies {
		list.Policies = append(list.Policies, RetentionPolicy{policy, view.cuts.GetCut(policy.Prefix).Through})
	}
	return list, failure
}

// PutRetention returns the ID of the last change. It needs no request ID: a repeated request finds
// its policy and succeeds, and a delayed copy fails because it names the version that it changes.
func (s *Service) PutRetention(call *Call, change *RetentionChange) (id ledger.TransactionID, _ *Error) {
	if change.Seconds == nil {
		return id, NewError(CodeInvalidRequest, "body: seconds: is required; 0 removes the policy")
	}
	policy := ledger.RetentionPolicy{Prefix: change.Prefix, Seconds: *change.Seconds, HasBacklog: true}
	if err := policy.Validate(); err != nil && policy.Seconds != 0 {
		return id, NewError(CodeInvalidRequest, "body: %v", err)
	}
	if failure := s.requireClusterVersion3(call, "retention"); failure != nil {
		return id, failure
	}
	// The condition fails without a conflict if a backlog has ended, or if the rules have changed.
	for {
		view, failure := s.readRetention(call)
		if failure != nil {
			return id, failure
		}
		previous := view.settings.GetPolicy(policy.Prefix)
		if previous.Seconds == 0 && policy.Seconds == 0 {
			return view.settings.ChangeID, s.checkRemovalIsRepeat(call, &view, change)
		} else if previous.Seconds == policy.Seconds {
			return view.settings.ChangeID, nil
		}
		changed, failure := view.applyChange(policy)
		switch {
		case failure != nil:
			return id, failure
		case change.TransactionID != view.settings.ChangeID:
			return id, newRetentionConflict(view.settings.ChangeID)
		case policy.Seconds != 0 && (previous.Seconds == 0 || policy.Seconds < previous.Seconds) && change.Confirm != policy.Prefix:
			return id, NewError(CodeConfirmationRequired, "this policy removes every key that begins with %q, present or future, %v after its last put; to confirm that, send the prefix in confirm",
				policy.Prefix, time.Duration(policy.Seconds)*time.Second)
		}
		if result, failure := s.changeSettings(call, &view, ledger.RetentionKey, changed.Encode()); result.Code != transaction.ConditionFailed {
			return result.ID, failure
		}
	}
}

// changeSettings writes one system key if the policies and the rules are still those of view.
func (s *Service) changeSettings(call *Call, view *retentionView, key string, value []byte) (transaction.Result, *Error) {
	requests := []transaction.Request{{
		Conditions: []transaction.Condition{newVersionCondition(ledger.RulesKey, view.rulesID), newVersionCondition(ledger.RetentionKey, view.policiesID)},
		Writes:     []transaction.Write{{Key: []byte(key), Value: value}},
	}}
	if !s.attributeRequests(call, requests) {
		return transaction.Result{Code: transaction.PrincipalChanged}, ErrPrincipalChanged
	}
	result := s.submitRequest(call, requests[0], false)
	return result, getResultError(result)
}

// checkRemovalIsRepeat takes the removal of a policy that view lacks. It succeeds only if the policy existed at the version that change names.
func (s *Service) checkRemovalIsRepeat(call *Call, view *retentionView, change *RetentionChange) *Error {
	if id := change.TransactionID; !id.IsZero() && id.Version < view.settings.ChangeID.Version {
		page, err := s.ledger.GetItemsAsOf(call, [][]byte{[]byte(ledger.RetentionKey)}, MaxPageBytes, id)
		if errors.Is(err, cluster.ErrTransactionInvalid) || errors.Is(err, cluster.ErrHistoryUnavailable) {
			return newRetentionConflict(view.settings.ChangeID)
		} else if err != nil {
			return s.ConvertError(err)
		}
		for _, item := range page.Items {
			if named := ledger.GetRetentionInForce(item.Value, item.ID); named.GetPolicy(change.Prefix).Seconds != 0 {
				return nil
			}
		}
	}
	return NewError(CodeNotFound, "prefix %.40q has no retention policy", change.Prefix)
}

func newRetentionConflict(changeID ledger.TransactionID) *Error {
	return NewError(CodeRetentionConflict, "transaction_id is not the current version of the retention policies, which is %s; read them and apply the change again", changeID)
}

// applyChange returns the settings with policy, or without that of its prefix if its Seconds are 0.
func (v *retentionView) applyChange(policy ledger.RetentionPolicy) (changed ledger.RetentionSettings, _ *Error) {
	changed.Policies = slices.Clone(v.settings.Policies)
	switch index := slices.IndexFunc(changed.Policies, func(other ledger.RetentionPolicy) bool { return other.Prefix == policy.Prefix }); {
	case policy.Seconds == 0:
		changed.Policies = slices.Delete(changed.Policies, index, index+1)
		return changed, nil
	case index >= 0:
		changed.Policies[index].Seconds = policy.Seconds
		return changed, nil
	}
	changed.Policies = append(changed.Policies, policy)
	prefixCount := len(changed.Policies)
	for _, cut := range v.cuts {
		if changed.GetPolicy(cut.Prefix).Seconds == 0 {
			prefixCount++
		}
	}
	if prefixCount > ledger.MaxRetentionPrefixCount {
		return changed, NewError(CodeChangeRefused, "%d prefixes have a retention policy, or had one that removed keys; the limit is %d", prefixCount-1, ledger.MaxRetentionPrefixCount)
	} else if err := ledger.ValidateRetention(changed.Policies); err != nil {
		return changed, NewError(CodeChangeRefused, "%v", err)
	}
	return changed, checkRetentionOverlap(changed.Policies, v.rules)
}
