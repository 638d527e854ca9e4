package continuation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// addedRule is a rule that only discarded transactions have. id is the last of them.
type addedRule struct {
	ledger.Rule
	id ledger.TransactionID
}

func containsPatterns(rules []ledger.Rule, rule ledger.Rule) bool {
	return slices.ContainsFunc(rules, func(other ledger.Rule) bool {
		return other.Write == rule.Write && other.RequiresAbsent == rule.RequiresAbsent
	})
}

// selectUnusedName returns name, with a numeric suffix if one of rules has it.
func selectUnusedName(rules []ledger.Rule, name string) string {
	candidate := name
	for suffix := 2; slices.ContainsFunc(rules, func(rule ledger.Rule) bool { return rule.Name == candidate }); suffix++ {
		candidate = fmt.Sprintf("%.60s-%d", name, suffix)
	}
	return candidate
}

// ErrRuleSelection reports that DiscardedSettings.DroppedRuleNames does not fit the merged rules.
var ErrRuleSelection = errors.New("the rules to drop must be chosen")

// mergeRules unites the rules. Only the operator ends one, and only if the union exceeds ledger.MaxRuleCount.
func (m *merger) mergeRules(writes []transaction.Item) {
	var rules []ledger.Rule
	if value := m.keptValues[ledger.RulesKey]; len(value) > 0 {
		var err error
		if rules, err = ledger.DecodeRules(value); err != nil {
			return // An invalid value refuses every write, so any rules would allow more.
		}
	}
	isDropped := func(rule ledger.Rule) bool { return slices.Contains(m.droppedRuleNames, rule.Name) }
	removalIDs := make([]ledger.TransactionID, len(rules))
	var newestRules []ledger.Rule
	var newestID ledger.TransactionID
	for _, write := range slices.Backward(writes) {
		laterRules, err := ledger.DecodeRules(write.Value)
		if err != nil {
			m.addResult(KindRule, "", write.ID, "The rules of %s are invalid, and are not kept: %v.", write.ID, err)
			continue
		} else if newestID.IsZero() {
			newestRules, newestID = laterRules, write.ID
		}
		for index := range removalIDs {
			if !containsPatterns(laterRules, rules[index]) {
				removalIDs[index] = write.ID
			}
		}
		for _, rule := range laterRules {
			if containsPatterns(rules, rule) {
				continue
			}
			laterName := rule.Name
			rule.Name = selectUnusedName(rules, laterName)
			if rules = append(rules, rule); !isDropped(rule) {
				m.addedRules = append(m.addedRules, addedRule{rule, write.ID})
				m.addResult(KindRule, rule.Name, write.ID, "Rule %q was set later, by %s (--write %q --requires-absent %q): it stays in force as %q.",
					laterName, write.ID, rule.Write, rule.RequiresAbsent, rule.Name)
			}
		}
	}
	if m.failure = checkDroppedRules(rules, len(removalIDs), newestRules, m.droppedRuleNames); m.failure != nil {
		return
	}
	for index, rule := range rules {
		if isDropped(rule) {
			m.addResult(KindRule, rule.Name, newestID, "Rule %q (--write %q --requires-absent %q) is NOT in force, as --drop-rule demands.", rule.Name, rule.Write, rule.RequiresAbsent)
		} else if index < len(removalIDs) && !removalIDs[index].IsZero() {
			m.addResult(KindRule, rule.Name, removalIDs[index], "Rule %q was removed or changed later, by %s: it stays in force as it was.", rule.Name, removalIDs[index])
		}
	}
	if len(rules) > len(removalIDs) {
		m.Transactions = append(m.Transactions, []transaction.Write{{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules(slices.DeleteFunc(rules, isDropped))}})
	}
}

// checkDroppedRules takes the merged rules, of which the first keptCount are those of the kept version.
// Dropping each one that newestRules lacks always suffices, so the error names those first.
func checkDroppedRules(rules []ledger.Rule, keptCount int, newestRules []ledger.Rule, droppedNames []string) error {
	if len(rules) <= ledger.MaxRuleCount && len(droppedNames) > 0 {
		return fmt.Errorf("%w only beyond %d rules, and the new ledger has %d; omit --drop-rule", ErrRuleSelection, ledger.MaxRuleCount, len(rules))
	}
	for _, name := range droppedNames {
		if !slices.ContainsFunc(rules, func(rule ledger.Rule) bool { return rule.Name == name }) {
			return fmt.Errorf("%w among the merged ones, and --drop-rule is %.64q", ErrRuleSelection, name)
		}
	}
	var removedNames, addedDescriptions []string
	remainingCount := 0
	for index, rule := range rules {
		if slices.Contains(droppedNames, rule.Name) {
			continue
		}
		if remainingCount++; !containsPatterns(newestRules, rule) {
			removedNames = append(removedNames, rule.Name)
		}
		if index >= keptCount {
			addedDescriptions = append(addedDescriptions, fmt.Sprintf("%s (--write %q --requires-absent %q)", rule.Name, rule.Write, rule.RequiresAbsent))
		}
	}
	if remainingCount <= ledger.MaxRuleCount {
		return nil
	}
	return fmt.Errorf("%w: the kept and the discarded records have %d rules, and a ledger holds %d; name %d more with --drop-rule. Removed or changed later: %s. Set later: %s",
		ErrRuleSelection, remainingCount, ledger.MaxRuleCount, remainingCount-ledger.MaxRuleCount, strings.Join(removedNames, ","), strings.Join(addedDescriptions, ", "))
}

// mergeRetention gives each kept policy its longest duration. No policy is the longest of all.
func (m *merger) mergeRetention(writes []transaction.Item) {
	kept := ledger.GetRetentionInForce(m.keptValues[ledger.RetentionKey], ledger.TransactionID{})
	laterSettings := make([]ledger.RetentionSettings, len(writes))
	for index, write := range writes {
		laterSettings[index] = ledger.GetRetentionInForce(write.Value, write.ID)
	}
	var merged ledger.RetentionSettings
	for _, policy := range kept.Policies {
		if policy = m.mergePolicy(policy, laterSettings); policy.Seconds != 0 {
			merged.Policies = append(merged.Policies, policy)
		}
	}
	listedPrefixes := map[string]bool{}
	for _, later := range laterSettings {
		for _, policy := range later.Policies {
			if kept.GetPolicy(policy.Prefix).Seconds == 0 && !listedPrefixes[policy.Prefix] {
				listedPrefixes[policy.Prefix] = true
				m.addResult(KindRetention, policy.Prefix, later.ChangeID, "The retention policy of %q was set later, by %s: it is not kept, and removes no key.", policy.Prefix, later.ChangeID)
			}
		}
	}
	if !slices.Equal(merged.Policies, kept.Policies) {
		m.Transactions = append(m.Transactions, []transaction.Write{{Key: []byte(ledger.RetentionKey), Value: merged.Encode()}})
	}
}

// mergePolicy returns the zero value for a policy that ends.
func (m *merger) mergePolicy(policy ledger.RetentionPolicy, laterSettings []ledger.RetentionSettings) ledger.RetentionPolicy {
	var changeID ledger.TransactionID
	for _, later := range laterSettings {
		switch seconds := later.GetPolicy(policy.Prefix).Seconds; {
		case seconds == 0:
			m.addResult(KindRetention, policy.Prefix, later.ChangeID, "The retention policy of %q was removed later, by %s: it stays removed.", policy.Prefix, later.ChangeID)
			return ledger.RetentionPolicy{}
		case seconds > policy.Seconds || seconds < policy.Seconds && changeID.IsZero():
			policy.Seconds, changeID = max(policy.Seconds, seconds), later.ChangeID
		}
	}
	// The source had removed such a policy before it accepted the rule, in a record that was unreadable.
	for _, rule := range m.addedRules {
		if policy.OverlapsRule(&rule.Rule) {
			m.addResult(KindRetention, policy.Prefix, rule.id, "The retention policy of %q is removed, because it would remove keys of rule %q of %s.", policy.Prefix, rule.Name, rule.id)
			return ledger.RetentionPolicy{}
		}
	}
	if !changeID.IsZero() {
		m.addResult(KindRetention, policy.Prefix, changeID, "The retention policy of %q was changed later, by %s: it has the longest of its durations, %d s.", policy.Prefix, changeID, policy.Seconds)
	}
	return policy
}

// mergeSuccession keeps the key only if every discarded write names it. A later key is not
// adopted, because whoever could forge its record could then stop the new cluster.
func (m *merger) mergeSuccession(writes []transaction.Item) {
	keptKey := m.Succession.PublicKey
	newestKey := keptKey
	var changeID ledger.TransactionID
	for _, write := range writes {
		later, _ := succession.DecodeSettings(write.Value) // An invalid value names no key.
		if later.PublicKey != newestKey {
			m.ReplacedSuccessionKeys = append(m.ReplacedSuccessionKeys, newestKey)
			newestKey, changeID = later.PublicKey, write.ID
		}
	}
	if changeID.IsZero() {
		return
	}
	m.ReplacedSuccessionKeys = slices.DeleteFunc(m.ReplacedSuccessionKeys, func(key succession.PublicKey) bool { return key == newestKey })
	m.Succession.PublicKey = ""
	m.addResult(KindSuccessionKey, string(newestKey), changeID, "The succession key was changed later, by %s, to %.64q: no replaced key is valid in the new ledger. "+
		"Unless that key has signed this succession, the ledger has none until you run `ledgerkv standby set-key`.", changeID, newestKey)
}
