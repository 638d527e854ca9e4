package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var holdRule = Rule{Name: "hold", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}

func TestRuleDerivesThePrefixFromTheID(t *testing.T) {
	for key, expected := range map[string]string{
		"container/C1": "hold/C1/", "container/C1/seal": "hold/C1/", "container/{id}": "hold/{id}/", "container/": "hold//", "container": "", "hold/C1/a": "",
	} {
		actual, matches := holdRule.AppendRequiredPrefix(nil, []byte(key))
		require.Equal(t, expected, string(actual), key)
		require.Equal(t, expected != "", matches, key)
	}
}

func TestInvalidRulesAreRefused(t *testing.T) {
	for rule, expected := range map[Rule]string{
		{"", "a/{id}", "b/{id}/"}:                           "name:",
		{"n", "a/", "b/{id}/"}:                              "write:",
		{"n", "{id}", "b/{id}/"}:                            "write:",
		{"n", "a/*/{id}", "b/{id}/"}:                        "write:",
		{"n", "\xff{id}", "b/{id}/"}:                        "UTF-8",
		{"n", strings.Repeat("a", 253) + "{id}", "b/{id}/"}: "at most 256 bytes",
		{"n", "a/{id}/x", "b/{id}/"}:                        "at its end",
		{"n", "a/{id}", "b/{id}"}:                           "a slash after",
		{"n", "a/{id}", "b/{id}/x"}:                         "a slash after",
		{"n", "a/{id}", "b/{id}/{id}/"}:                     "one {id}",
		{"n", "a/{id}", "a/{id}/lock/"}:                     "overlap",
		{"n", "a/b/{id}", "a/{id}/"}:                        "overlap",
		{holdRule.Name, "a/{id}", "b/{id}/customs/"}:        "earlier rule",
	} {
		require.ErrorContains(t, ValidateRules([]Rule{holdRule, rule}), expected, "%+v", rule)
	}
	require.ErrorContains(t, ValidateRules(slices.Repeat([]Rule{holdRule}, MaxRuleCount+1)), "the limit is 32")
}

func FuzzDecodeRules(f *testing.F) {
	f.Add(EncodeRules([]Rule{holdRule}), []byte("container/C1"))
	f.Add(EncodeRules(nil), []byte(RulesKey))
	f.Fuzz(func(t *testing.T, value, key []byte) {
		rules, err := DecodeRules(value)
		if err != nil {
			return
		}
		decoded, err := DecodeRules(EncodeRules(rules))
		require.NoError(t, err)
		require.True(t, slices.Equal(rules, decoded))
		for _, rule := range rules {
			if prefix, matches := rule.AppendRequiredPrefix(nil, key); matches {
				require.True(t, bytes.HasSuffix(prefix, []byte("/")))
				require.False(t, bytes.HasPrefix(key, []byte(SystemKeyPrefix)))
			}
		}
	})
}
