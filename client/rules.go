package client

import (
	"context"
	"net/http"

	"hubbard.example/ledgerkv/ledger"
)

const rulesPath = "/v1/rules"

// Rule refuses the writes of some keys while a key exists under a prefix.
type Rule = ledger.Rule

// RuleSet is all rules of a ledger. TransactionID wrote them, and is zero if the ledger has never had rules.
type RuleSet struct {
	Rules         []Rule        `json:"rules"`
	TransactionID TransactionID `json:"transaction_id,omitzero"`
}

// GetRules returns the current rules. It needs the right admin or audit on every key.
func (c *Client) GetRules(ctx context.Context) (RuleSet, error) {
	var rules RuleSet
	if failure := c.fetchJSON(ctx, request{target: rulesPath, class: classLinearizableRead}, &rules); failure != nil {
		return RuleSet{}, failure
	}
	return rules, nil
}

// PutRules replaces the version rules.TransactionID of all rules. It needs the right admin on every key, and
// cluster version 3. The call may be repeated. Any other current version gives ErrRulesConflict.
func (c *Client) PutRules(ctx context.Context, rules RuleSet) (TransactionID, error) {
	body, failure := c.decodeWriteResult(c.sendChangeJSON(ctx, http.MethodPut, rulesPath, rules), RequestID{}, StatusCommitted)
	if failure != nil {
		return TransactionID{}, failure
	}
	return body.TransactionID, nil
}
