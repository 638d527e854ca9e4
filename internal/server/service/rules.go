package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RuleSet is all rules, in a request or a response. In a request, TransactionID is
// the version to replace. It is absent if the ledger has never had rules.
type RuleSet struct {
	Rules         []ledger.Rule        `json:"rules"`
	TransactionID ledger.TransactionID `json:"transaction_id,omitzero"`
}

// readRulesItem is linearizable. It returns the zero item if the ledger has never had rules.
func (s *Service) readRulesItem(call *Call) (transaction.Item, *Error) {
	page, err := s.backend.GetItems(call, [][]byte{[]byte(ledger.RulesKey)}, MaxPageBytes, Consistency{})
	if err != nil || len(page.Items) == 0 {
		return transaction.Item{}, s.ConvertError(err)
	}
	return page.Items[0], nil
}

// GetRules returns the current rules.
func (s *Service) GetRules(call *Call) (RuleSet, *Error) {
	item, failure := s.readRulesItem(call)
	if failure != nil || item.ID.IsZero() {
		return RuleSet{}, failure
	}
	rules, err := ledger.DecodeRules(item.Value)
	return RuleSet{rules, item.ID}, s.ConvertError(err)
}

// PutRules replaces all rules, and returns the ID of the transaction that wrote them. It needs no request ID.
// A repeated request finds its rules and succeeds, and a delayed copy fails because it names the version that it replaces.
func (s *Service) PutRules(call *Call, change *RuleSet) (id ledger.TransactionID, _ *Error) {
	if change.Rules == nil {
		return id, NewError(CodeInvalidRequest, "body: rules: is required; [] removes every rule")
	} else if err := ledger.ValidateRules(change.Rules); err != nil {
		return id, NewError(CodeInvalidRequest, "body: %v", err)
	}
	if failure := s.requireClusterVersion3(call, "a rule"); failure != nil {
		return id, failure
	}
	// The request is repeated if only the retention policies have changed.
	for {
		view, failure := s.readRetention(call)
		switch {
		case failure != nil:
			return id, failure
		case view.rulesID == change.TransactionID:
		case !view.rulesID.IsZero() && slices.Equal(view.rules, change.Rules):
			return view.rulesID, nil
		default:
			return id, NewError(CodeRulesConflict, "transaction_id is not the current version of the rules, which is %s; read them and apply the change again", view.rulesID)
		}
		if failure := checkRetentionOverlap(view.settings.Policies, change.Rules); failure != nil {
			return id, failure
		}
		if result, failure := s.changeSettings(call, &view, ledger.RulesKey, ledger.EncodeRules(change.Rules)); result.Code != transaction.ConditionFailed {
			return result.ID, failure
		}
	}
}
