package continuation

import (
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestEveryKindOfSystemKeyHasADeclaredMerge(t *testing.T) {
	declaration := regexp.MustCompile(`SystemKeyPrefix\s*\+\s*"([^"]+)"|"\\xff([a-z][a-z-]{2,}/?)"`)
	foundKeys := map[string]bool{}
	for _, directory := range []string{"ledger", "audit", "client", "internal"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("../../..", directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/testkit/") || strings.Contains(path, "/continuation/") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
				key := ledger.SystemKeyPrefix + match[1] + match[2]
				foundKeys[key] = true
				require.NotNil(t, findSystemKeyKind(key), "%s declares the system key %q, which systemKeyKinds lacks", path, key)
			}
			return err
		}))
	}
	for _, kind := range systemKeyKinds {
		require.True(t, foundKeys[kind.key], "no source declares the system key %q", kind.key)
		require.NotEqual(t, kind.merge == nil, kind.omissionReason == "", "system key %q needs either a merge or a reason for its omission", kind.key)
	}
}

var (
	modelNames    = []string{"gate", "crane", "clerk"}
	modelPrefixes = []string{"", "a/", "a/b/", "c/"}
	modelPolicies = []string{"event/", "log/", "hold/"}
	modelKeys     = []succession.PublicKey{"first", "second", "third"}
	// modelClients has what each client presents, in the order of a node's lookup.
	modelClients = [][]access.Credential{
		{{TokenSHA256: access.ComputeHash([]byte("first"))}},
		{{TokenSHA256: access.ComputeHash([]byte("second"))}},
		{{CertificateSHA256: access.ComputeHash([]byte("first"))}, {CommonName: "gates"}},
		{{CertificateSHA256: access.ComputeHash([]byte("second"))}, {CommonName: "gates"}},
		{{CertificateSHA256: access.ComputeHash([]byte("third"))}, {CommonName: "cranes"}},
	}
)

// modelState has the value of each system key at one version.
type modelState map[string][]byte

func (s modelState) buildTable(t *testing.T) *access.Table {
	table := access.NewTable(access.Record{Name: "admin"})
	var items []transaction.Item
	holders := map[access.Credential]bool{}
	for key, value := range s {
		if items = append(items, transaction.Item{Key: []byte(key), Value: value, ID: ledger.TransactionID{Term: 2, Version: 2}}); strings.HasPrefix(key, transaction.PrincipalKeyPrefix) {
			record, _ := access.DecodeRecord(value) // ApplyItems returns the same error.
			for _, credential := range record.Credentials {
				require.False(t, holders[credential], "credential %v has two holders", credential)
				holders[credential] = true
			}
		}
	}
	require.NoError(t, table.ApplyItems(items, 2))
	return table
}

func (s modelState) getRules() []ledger.Rule {
	rules, _ := ledger.DecodeRules(s[ledger.RulesKey]) // An absent key has no rules.
	return rules
}

func (s modelState) getRetention() ledger.RetentionSettings {
	return ledger.GetRetentionInForce(s[ledger.RetentionKey], ledger.TransactionID{})
}

func (s modelState) getSuccessionKey() succession.PublicKey {
	settings, _ := succession.DecodeSettings(s[succession.SettingsKey]) // The model writes only valid values.
	return settings.PublicKey
}

func (s modelState) hasOverlap() bool {
	return slices.ContainsFunc(s.getRetention().Policies, func(policy ledger.RetentionPolicy) bool {
		return slices.ContainsFunc(s.getRules(), func(rule ledger.Rule) bool { return policy.OverlapsRule(&rule) })
	})
}

func selectElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateRecord(random *rand.Rand, table *access.Table) access.Record {
	record := access.Record{Name: selectElement(random, modelNames)}
	previous := table.GetPrincipal(record.Name)
	if record.Revoked = previous != nil && (previous.Revoked || random.IntN(12) == 0); record.Revoked {
		return record
	}
	record.Credentials = []access.Credential{{TokenSHA256: access.ComputeHash([]byte(record.Name))}}
	for _, credential := range slices.Concat(modelClients...) {
		holder := table.FindPrincipal(credential)
		if (holder == nil && random.IntN(4) == 0 || holder != nil && holder == previous && random.IntN(6) != 0) && !slices.Contains(record.Credentials, credential) {
			record.Credentials = append(record.Credentials, credential)
		}
	}
	for range random.IntN(4) {
		record.Grants = append(record.Grants, access.Grant{Prefix: selectElement(random, modelPrefixes), Rights: 1 + access.Rights(random.IntN(int(access.AllRights|access.Create)))})
	}
	record.RateLimit = access.RateLimit{RequestsPerSecond: random.Uint64N(4), BytesPerSecond: random.Uint64N(4)}
	return record
}

func (s modelState) generateWrite(t *testing.T, random *rand.Rand) (key string, value []byte) {
	switch random.IntN(8) {
	case 0:
		var rules []ledger.Rule
		for _, name := range []string{"first", "second"}[:random.IntN(3)] {
			rules = append(rules, ledger.Rule{Name: name, Write: selectElement(random, []string{"a/{id}", "c/{id}"}), RequiresAbsent: selectElement(random, []string{"hold/{id}/", "seal/{id}/"})})
		}
		return ledger.RulesKey, ledger.EncodeRules(rules)
	case 1, 2:
		var settings ledger.RetentionSettings
		for _, prefix := range modelPolicies {
			if seconds := random.Int64N(6); seconds != 0 {
				settings.Policies = append(settings.Policies, ledger.RetentionPolicy{Prefix: prefix, Seconds: seconds, HasBacklog: random.IntN(2) == 0})
			}
		}
		return ledger.RetentionKey, settings.Encode()
	case 3:
		return succession.SettingsKey, succession.Settings{PublicKey: selectElement(random, modelKeys)}.Encode()
	}
	record := generateRecord(random, s.buildTable(t))
	return string(transaction.GetPrincipalKey(record.Name)), record.Encode()
}

// generateHistory returns the kept state, each later one, and the writes between them.
func generateHistory(t *testing.T, random *rand.Rand) (states []modelState, writes []transaction.Item) {
	state, keptCount, discardedCount := modelState{}, random.IntN(16), random.IntN(7)
	for index := 0; index < keptCount+discardedCount; {
		next := maps.Clone(state)
		key, value := state.generateWrite(t, random)
		if next[key] = value; next.hasOverlap() {
			continue
		}
		if index++; index > keptCount {
			states = append(states, state)
			writes = append(writes, transaction.Item{Key: []byte(key), Value: value, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(2 + index)}})
		}
		state = next
	}
	return append(states, state), writes
}

func mergeWrites(t *testing.T, kept modelState, writes []transaction.Item) (modelState, MergedSettings) {
	var discarded DiscardedSettings
	for _, write := range writes {
		discarded.AddWrite(write.ID, write.Key, write.Value)
	}
	merged, err := discarded.mergeValues(kept)
	require.NoError(t, err)
	restored := maps.Clone(kept)
	for _, write := range slices.Concat(merged.Transactions...) {
		restored[string(write.Key)] = write.Value
	}
	return restored, merged
}

func isAllowed(principal *access.Principal, right access.Rights, prefix string) bool {
	if right == access.Create {
		right |= access.Write
	}
	return principal != nil && principal.Allows(right, []byte(prefix+"key"))
}

func convertBound[Number int64 | uint64](bound Number) Number {
	if bound == 0 {
		return math.MaxInt64
	}
	return bound
}

// requireCommonRights demands equality for a client that has had one principal and one way of authenticating throughout.
// Any other may only lose rights, because no single name stands for its requests.
func requireCommonRights(t *testing.T, states []modelState, restored modelState, message string) {
	var tables []*access.Table
	for _, state := range states {
		tables = append(tables, state.buildTable(t))
	}
	restoredTable := restored.buildTable(t)
	for _, credentials := range modelClients {
		actual, kept := restoredTable.FindPrincipal(credentials...), tables[0].FindPrincipal(credentials...)
		hasOneIdentity := kept != nil && !slices.ContainsFunc(tables, func(table *access.Table) bool {
			principal := table.FindPrincipal(credentials...)
			return principal == nil || principal.Name != kept.Name || (table.FindPrincipal(credentials[0]) == nil) != (tables[0].FindPrincipal(credentials[0]) == nil)
		})
		for _, prefix := range modelPrefixes {
			for right := access.Read; right <= access.Create; right <<= 1 {
				expected := !slices.ContainsFunc(tables, func(table *access.Table) bool { return !isAllowed(table.FindPrincipal(credentials...), right, prefix) })
				if hasOneIdentity || !expected {
					require.Equal(t, expected, isAllowed(actual, right, prefix), "%s: right %v of %v on %q", message, right, credentials, prefix)
				}
			}
		}
		if hasOneIdentity {
			requestRate, byteRate := uint64(math.MaxInt64), uint64(math.MaxInt64)
			for _, table := range tables {
				limit := table.GetPrincipal(kept.Name).RateLimit
				requestRate, byteRate = min(requestRate, convertBound(limit.RequestsPerSecond)), min(byteRate, convertBound(limit.BytesPerSecond))
			}
			require.NotNil(t, actual, message)
			require.Equal(t, []uint64{requestRate, byteRate}, []uint64{convertBound(actual.RateLimit.RequestsPerSecond), convertBound(actual.RateLimit.BytesPerSecond)}, "%s: rate limit", message)
		}
	}
}

func requireStrictestSettings(t *testing.T, states []modelState, restored modelState, merged MergedSettings, message string) {
	expectedPatterns, actualPatterns, expectedKey := map[string]bool{}, map[string]bool{}, states[0].getSuccessionKey()
	for _, state := range states {
		for _, rule := range state.getRules() {
			expectedPatterns[rule.Write+rule.RequiresAbsent] = true
		}
		if state.getSuccessionKey() != expectedKey {
			expectedKey = ""
		}
		if key := state.getSuccessionKey(); key != states[len(states)-1].getSuccessionKey() {
			require.Contains(t, merged.ReplacedSuccessionKeys, key, "%s: succession key", message)
		}
	}
	for _, rule := range restored.getRules() {
		actualPatterns[rule.Write+rule.RequiresAbsent] = true
	}
	require.Equal(t, expectedPatterns, actualPatterns, "%s: rules", message)
	require.Equal(t, expectedKey, merged.Succession.PublicKey, "%s: succession key", message)
	require.NotContains(t, merged.ReplacedSuccessionKeys, states[len(states)-1].getSuccessionKey(), message)
	actual := restored.getRetention()
	for _, prefix := range modelPolicies {
		var expectedSeconds int64
		for _, state := range states {
			settings := state.getRetention()
			expectedSeconds = max(expectedSeconds, convertBound(settings.GetPolicy(prefix).Seconds))
		}
		kept, policy := states[0].getRetention(), actual.GetPolicy(prefix)
		require.Equal(t, expectedSeconds, convertBound(policy.Seconds), "%s: retention of %s", message, prefix)
		require.True(t, policy.Seconds == 0 || policy.HasBacklog == kept.GetPolicy(prefix).HasBacklog, "%s: backlog of %s", message, prefix)
		require.True(t, policy == kept.GetPolicy(prefix) || slices.ContainsFunc(merged.Settings, func(change SettingChange) bool { return change.Name == prefix }), "%s: %s is not listed", message, prefix)
	}
}

func TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed(t *testing.T) {
	for seed := range uint64(3000) {
		random, message := rand.New(rand.NewPCG(seed, 1)), fmt.Sprintf("seed %d", seed)
		states, writes := generateHistory(t, random)
		// Several survivors and locations supply the same writes, in any order.
		repeated := slices.Concat(writes, writes[:random.IntN(len(writes)+1)])
		random.Shuffle(len(repeated), func(left, right int) { repeated[left], repeated[right] = repeated[right], repeated[left] })
		restored, merged := mergeWrites(t, states[0], repeated)
		requireCommonRights(t, states, restored, message)
		requireStrictestSettings(t, states, restored, merged, message)

		// Damage hides some writes. The result is still valid, and allows nothing beyond the kept version.
		partial, _ := mergeWrites(t, states[0], repeated[:len(repeated)/2])
		require.False(t, partial.hasOverlap(), "%s: a policy overlaps a rule", message)
		require.Subset(t, partial.getRules(), states[0].getRules(), message)
		keptTable, partialTable := states[0].buildTable(t), partial.buildTable(t)
		for _, credentials := range modelClients {
			if principal := partialTable.FindPrincipal(credentials...); principal != nil && len(principal.Grants) > 0 {
				require.True(t, keptTable.FindPrincipal(credentials...).IncludesGrants(&principal.Record), "%s: %v has gained a right", message, credentials)
			}
		}
	}
}

func TestOnlyTheOperatorEndsARuleBeyondTheLimit(t *testing.T) {
	buildRules := func(group string, count int) (rules []ledger.Rule) {
		for index := range count {
			rules = append(rules, ledger.Rule{Name: fmt.Sprintf("%062s%02d", "", index), Write: fmt.Sprintf("%s%d/{id}", group, index), RequiresAbsent: "hold/{id}/"})
		}
		return rules
	}
	keptRules, newestRules := buildRules("kept", ledger.MaxRuleCount-2), buildRules("newest", 2)
	var writes []transaction.Item
	for index, value := range [][]byte{ledger.EncodeRules(buildRules("earlier", 1)), ledger.EncodeRules(newestRules), []byte("{")} {
		writes = append(writes, transaction.Item{Key: []byte(ledger.RulesKey), Value: value, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(10 + index)}})
	}
	kept, earlierName := modelState{ledger.RulesKey: ledger.EncodeRules(keptRules)}, fmt.Sprintf("%060s-4", "")
	mergeWithout := func(writes []transaction.Item, droppedNames ...string) (MergedSettings, error) {
		discarded := DiscardedSettings{DroppedRuleNames: droppedNames}
		for _, write := range writes {
			discarded.AddWrite(write.ID, write.Key, write.Value)
		}
		return discarded.mergeValues(kept)
	}
	_, err := mergeWithout(writes)
	require.ErrorIs(t, err, ErrRuleSelection, "a rule ends by default")
	require.ErrorContains(t, err, earlierName+` (--write "earlier0/{id}"`)
	_, err = mergeWithout(writes, earlierName, "unknown")
	require.ErrorContains(t, err, `--drop-rule is "unknown"`)
	_, err = mergeWithout(writes[1:], keptRules[0].Name)
	require.ErrorContains(t, err, "omit --drop-rule")
	union := slices.Concat(keptRules, newestRules, buildRules("earlier", 1))
	for droppedName, droppedRule := range map[string]ledger.Rule{earlierName: union[len(union)-1], keptRules[3].Name: keptRules[3]} {
		merged, err := mergeWithout(writes, droppedName)
		require.NoError(t, err)
		actual, err := ledger.DecodeRules(merged.Transactions[0][0].Value)
		require.NoError(t, err)
		for _, rule := range union {
			require.Equal(t, rule != droppedRule, containsPatterns(actual, rule), rule)
		}
		require.Contains(t, merged.Settings[0].Description, "The rules of 2.12 are invalid")
		require.Contains(t, fmt.Sprint(merged.Settings), fmt.Sprintf(`%q --requires-absent "hold/{id}/") is NOT in force`, droppedRule.Write))
	}
}
