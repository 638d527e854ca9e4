package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

const (
	// RetentionKey is the system key whose value holds all retention policies. It needs cluster version 3.
	RetentionKey = SystemKeyPrefix + "retention"
	// RetentionPrincipal writes CutsKey, and deletes the keys that are older than their policy.
	RetentionPrincipal = "(retention)"
)

// The limits of the retention policies of one ledger.
const (
	// MaxRetentionPrefixCount bounds the prefixes that have a policy or a Cut.
	MaxRetentionPrefixCount = 64
	// MaxRetentionSeconds is 100 years.
	MaxRetentionSeconds = 36525 * 24 * 60 * 60
)

const retentionFormatVersion = 1

// RetentionPolicy removes each key that begins with Prefix, Seconds of ledger time after its last put.
type RetentionPolicy struct {
	Prefix  string `json:"prefix"`
	Seconds int64  `json:"seconds"`
	// HasBacklog is set until no key with Prefix precedes the policy. Ordinary deletes remove those keys, and no Cut advances meanwhile.
	HasBacklog bool `json:"has_backlog"`
}

// GetDuration returns Seconds.
func (p *RetentionPolicy) GetDuration() time.Duration {
	return time.Duration(p.Seconds) * time.Second
}

// Validate returns an error that names the first invalid field.
func (p *RetentionPolicy) Validate() error {
	if p.Prefix == "" || len(p.Prefix) > MaxPatternBytes || !utf8.ValidString(p.Prefix) {
		return fmt.Errorf("prefix: is %.40q, expected 1 to %d bytes of UTF-8", p.Prefix, MaxPatternBytes)
	}
	if p.Seconds < 1 || p.Seconds > MaxRetentionSeconds {
		return fmt.Errorf("seconds: is %d, expected 1 to %d", p.Seconds, int64(MaxRetentionSeconds))
	}
	return nil
}

// OverlapsRule reports whether the policy could remove a key that the valid rule protects, or requires to be absent.
func (p *RetentionPolicy) OverlapsRule(rule *Rule) bool {
	return slices.ContainsFunc([]string{rule.Write, rule.RequiresAbsent}, func(pattern string) bool {
		start, _, _ := strings.Cut(pattern, idPlaceholder)
		return OverlapsPrefix(start, p.Prefix)
	})
}

// OverlapsPrefix reports whether a key can begin with both prefixes.
func OverlapsPrefix(left, right string) bool {
	return strings.HasPrefix(left, right) || strings.HasPrefix(right, left)
}

// ValidateRetention returns an error that names the first invalid policy.
func ValidateRetention(policies []RetentionPolicy) error {
	if len(policies) > MaxRetentionPrefixCount {
		return fmt.Errorf("policies: has %d elements, the limit is %d", len(policies), MaxRetentionPrefixCount)
	}
	for index, policy := range policies {
		if err := policy.Validate(); err != nil {
			return err
		}
		for _, other := range policies[:index] {
			if OverlapsPrefix(other.Prefix, policy.Prefix) {
				return fmt.Errorf("prefix: %q overlaps %q, which has a retention policy", policy.Prefix, other.Prefix)
			}
		}
	}
	return nil
}

// RetentionSettings is a value of RetentionKey.
type RetentionSettings struct {
	Policies []RetentionPolicy `json:"policies"`
	// ChangeID is an admin's last change. The value of that change omits it, and a write that only ends a backlog repeats it.
	ChangeID TransactionID `json:"change_id,omitzero"`
}

type storedRetention struct {
	FormatVersion int `json:"format_version"`
	RetentionSettings
}

// GetPolicy returns the policy of exactly prefix, or the zero value.
func (s *RetentionSettings) GetPolicy(prefix string) RetentionPolicy {
	if index := slices.IndexFunc(s.Policies, func(policy RetentionPolicy) bool { return policy.Prefix == prefix }); index >= 0 {
		return s.Policies[index]
	}
	return RetentionPolicy{}
}

// Encode returns the value of RetentionKey for valid policies.
func (s RetentionSettings) Encode() []byte {
	value, err := json.Marshal(storedRetention{retentionFormatVersion, s})
	if err != nil {
		panic(fmt.Sprintf("encode %d validated retention policies: %v", len(s.Policies), err))
	}
	return value
}

// GetRetentionInForce returns the settings after transaction id has written value to RetentionKey.
// An invalid value has no policies. It then removes no key, and stops no replica.
func GetRetentionInForce(value []byte, id TransactionID) RetentionSettings {
	var stored storedRetention
	if json.Unmarshal(value, &stored, json.RejectUnknownMembers(true)) != nil || stored.FormatVersion != retentionFormatVersion || ValidateRetention(stored.Policies) != nil {
		return RetentionSettings{ChangeID: id}
	}
	stored.ChangeID = cmp.Or(stored.ChangeID, id)
	return stored.RetentionSettings
}
