//go:build process

package sessionmodel

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	oneCopy   = Scenario{CopyCount: 1, RestoreCount: 2}
	twoCopies = Scenario{CopyCount: 2, RestoreCount: 2}
)

func TestDesignHasNoViolation(t *testing.T) {
	for _, scenario := range []Scenario{oneCopy, twoCopies} {
		violations, stateCount := FindViolations(Rules{}, scenario, false)
		require.Empty(t, violations)
		t.Logf("%+v has %d states", scenario, stateCount)
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for name, variant := range map[string]struct {
		rules    Rules
		scenario Scenario
		expected Violation
	}{
		"key with principal":    {Rules{ScopesByPrincipal: true}, oneCopy, Duplicate},
		"key with ledger":       {Rules{ScopesByLedger: true}, twoCopies, Duplicate},
		"no first_ledger":       {Rules{IgnoresFirstLedger: true}, oneCopy, Reexecution},
		"no after":              {Rules{IgnoresAfter: true}, oneCopy, Omission},
		"executes below":        {Rules{ExecutesBelowHighest: true}, twoCopies, Reordering},
		"no void record":        {Rules{OmitsVoidRecords: true}, twoCopies, Duplicate},
		"no expired numbers":    {Rules{ForgetsExpiredNumbers: true}, Scenario{CopyCount: 2}, Omission},
		"one retained outcome":  {Rules{RetainsOneOutcome: true}, oneCopy, Stall},
		"the limit of refusals": {Rules{}, Scenario{CopyCount: 2, RestoreCount: 1, ReplacesRefusals: true}, Duplicate},
	} {
		t.Run(name, func(t *testing.T) {
			violations, _ := FindViolations(variant.rules, variant.scenario, true)
			require.Contains(t, violations, variant.expected)
			t.Log(strings.Join(violations[variant.expected], "; "))
		})
	}
}
