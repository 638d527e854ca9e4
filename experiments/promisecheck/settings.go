package main

import (
	"encoding/json"
	"slices"
	"sort"
	"strings"
)

const (
	systemKeyRules     = "rules"
	systemKeyRetention = "retention"
	systemKeyCuts      = "cuts"
)

type writeRule struct {
	Name           string `json:"name"`
	Write          string `json:"write"`
	RequiresAbsent string `json:"requires_absent"`
}

type policy struct {
	Prefix  string `json:"prefix"`
	Seconds int    `json:"seconds"`
}

type cut struct {
	Prefix  string `json:"prefix"`
	Through int64  `json:"through"`
}

// settings has the fields of the system keys rules, retention and cuts.
type settings struct {
	Rules        []writeRule `json:"rules,omitzero"`
	Policies     []policy    `json:"policies,omitzero"`
	Cuts         []cut       `json:"cuts,omitzero"`
	RemovedCount int         `json:"removed_count,omitzero"`
}

type versionedSettings struct {
	version int64
	settings
}

// addSettings ignores the system keys that decide no answer of the workload.
func (m *ledgerModel) addSettings(version int64, change write) {
	if !slices.Contains([]string{systemKeyRules, systemKeyRetention, systemKeyCuts}, change.SystemKey) {
		return
	}
	added := versionedSettings{version: version}
	_ = json.Unmarshal([]byte(change.Value), &added.settings) // Empty settings contradict the answers, so a rule then fails.
	m.settingsByKey[change.SystemKey] = append(m.settingsByKey[change.SystemKey], added)
}

func (m *ledgerModel) getSettings(systemKey string, version int64) settings {
	values := m.settingsByKey[systemKey]
	if count := sort.Search(len(values), func(index int) bool { return values[index].version > version }); count > 0 {
		return values[count-1].settings
	}
	return settings{}
}

// isExpired reports whether a cut through version has removed put.
func (m *ledgerModel) isExpired(put item, version int64) bool {
	return slices.ContainsFunc(m.getSettings(systemKeyCuts, version).Cuts, func(applied cut) bool {
		return strings.HasPrefix(put.Key, applied.Prefix) && put.ID.getVersion() <= applied.Through
	})
}

func (c *checker) checkSettingsChange(o *operation) {
	record, actual := c.model.byID[o.Response.ID], c.model.getSettings(o.Keys[0], o.Response.ID.getVersion())
	c.checkRule(ruleSettingsChange, record != nil && record.Writes[0].SystemKey == o.Keys[0] &&
		slices.Equal(actual.Rules, o.Settings.Rules) && slices.Equal(actual.Policies, o.Settings.Policies), o)
}
