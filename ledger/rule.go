package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// RulesKey is the system key whose value holds all rules. A write of it applies from the next version on. It needs cluster version 3.
const RulesKey = SystemKeyPrefix + "rules"

// The limits of the rules of one ledger.
const (
	MaxRuleCount    = 32
	MaxPatternBytes = 256
)

const (
	rulesFormatVersion = 1
	idPlaceholder      = "{id}"
)

var ruleNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Rule refuses each transaction that puts, adds to or deletes a key that matches Write, if a
// key under RequiresAbsent exists just before that transaction.
type Rule struct {
	Name string `json:"name"`
	// Write is a prefix and then {id}, such as container/{id}. It matches each key with that prefix.
	// The ID is the rest of the key, up to its next slash.
	Write string `json:"write"`
	// RequiresAbsent is a prefix in which {id} stands for that ID, such as hold/{id}/.
	RequiresAbsent string `json:"requires_absent"`
}

// MatchesKey reports whether the valid rule applies to a write of key.
func (r *Rule) MatchesKey(key []byte) bool {
	start := r.Write[:len(r.Write)-len(idPlaceholder)]
	return len(key) >= len(start) && string(key[:len(start)]) == start
}

// AppendRequiredPrefix appends the prefix under which no key may exist when key is written, if the valid rule matches key.
func (r *Rule) AppendRequiredPrefix(buffer, key []byte) (_ []byte, matches bool) {
	if !r.MatchesKey(key) {
		return buffer, false
	}
	id, _, _ := bytes.Cut(key[len(r.Write)-len(idPlaceholder):], []byte("/"))
	before, after, _ := strings.Cut(r.RequiresAbsent, idPlaceholder)
	return append(append(append(buffer, before...), id...), after...), true
}

func cutPattern(name, pattern string) (before, after string, _ error) {
	before, after, hasID := strings.Cut(pattern, idPlaceholder)
	switch {
	case len(pattern) > MaxPatternBytes || !utf8.ValidString(pattern):
		return "", "", fmt.Errorf("%s: is %.40q, expected at most %d bytes of UTF-8", name, pattern, MaxPatternBytes)
	case !hasID || before == "" || strings.ContainsAny(before+after, "{}*"):
		return "", "", fmt.Errorf("%s: is %.40q, expected a prefix, one {id}, and no other brace or asterisk", name, pattern)
	}
	return before, after, nil
}

// Validate returns an error that names the first invalid field.
func (r *Rule) Validate() error {
	if !ruleNamePattern.MatchString(r.Name) {
		return fmt.Errorf("name: is %.80q, expected 1 to 64 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit", r.Name)
	}
	writeStart, writeEnd, err := cutPattern("write", r.Write)
	if err != nil {
		return err
	}
	absentStart, absentEnd, err := cutPattern("requires_absent", r.RequiresAbsent)
	switch {
	case err != nil:
		return err
	case writeEnd != "":
		return fmt.Errorf("write: is %.40q, expected {id} at its end, as in container/{id}", r.Write)
	// Without the slash, the keys of the ID C10 would also refuse the writes of C1.
	case !strings.HasPrefix(absentEnd, "/") || !strings.HasSuffix(absentEnd, "/"):
		return fmt.Errorf("requires_absent: is %.40q, expected a slash after {id} and at its end, as in hold/{id}/", r.RequiresAbsent)
	// Such a key could forbid its own deletion.
	case strings.HasPrefix(writeStart, absentStart) || strings.HasPrefix(absentStart, writeStart):
		return errors.New("write and requires_absent overlap: neither's text before {id} may begin with the other's")
	}
	return nil
}

// ValidateRules returns an error that names the first invalid rule.
func ValidateRules(rules []Rule) error {
	if len(rules) > MaxRuleCount {
		return fmt.Errorf("rules: has %d elements, the limit is %d", len(rules), MaxRuleCount)
	}
	for index := range rules {
		if err := rules[index].Validate(); err != nil {
			return fmt.Errorf("rules[%d]: %w", index, err)
		}
		if slices.ContainsFunc(rules[:index], func(other Rule) bool { return other.Name == rules[index].Name }) {
			return fmt.Errorf("rules[%d]: name: %q is that of an earlier rule", index, rules[index].Name)
		}
	}
	return nil
}

type storedRules struct {
	FormatVersion int    `json:"format_version"`
	Rules         []Rule `json:"rules"`
}

// EncodeRules returns the value of RulesKey for valid rules.
func EncodeRules(rules []Rule) []byte {
	value, err := json.Marshal(storedRules{rulesFormatVersion, rules})
	if err != nil {
		panic(fmt.Sprintf("encode %d validated rules: %v", len(rules), err))
	}
	return value
}

// DecodeRules parses and validates a value of RulesKey.
func DecodeRules(value []byte) ([]Rule, error) {
	var stored storedRules
	err := json.Unmarshal(value, &stored, json.RejectUnknownMembers(true))
	if err == nil && stored.FormatVersion != rulesFormatVersion {
		err = fmt.Errorf("format_version is %d, this release supports %d", stored.FormatVersion, rulesFormatVersion)
	}
	if err == nil {
		err = ValidateRules(stored.Rules)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the rules: %w", err)
	}
	return stored.Rules, nil
}
