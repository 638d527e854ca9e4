package continuation

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// systemKeyKind declares what a new ledger takes from the discarded writes of one kind of system key.
//
// Invariant: a merge only restricts. Discarded records may be unsigned, so none may add a right, end a rule,
// shorten a retention or name a succession key. A result depends neither on the order of the writes nor on their repetition.
type systemKeyKind struct {
	// key is a prefix if it ends in a slash.
	key string
	// merge takes the discarded writes, oldest first. It is nil exactly if omissionReason is set.
	merge          func(*merger, []transaction.Item)
	omissionReason string
}

// systemKeyKinds is in the order of the merges. That of the retention policies needs the merged rules.
var systemKeyKinds = []systemKeyKind{
	{key: transaction.PrincipalKeyPrefix, merge: (*merger).mergePrincipals},
	{key: ledger.RulesKey, merge: (*merger).mergeRules},
	{key: ledger.RetentionKey, merge: (*merger).mergeRetention},
	{key: succession.SettingsKey, merge: (*merger).mergeSuccession},
	{key: transaction.PrincipalRevisionKey, omissionReason: "each merged principal's transaction writes it"},
	{key: transaction.PinKeyPrefix, omissionReason: "the principals' records have the same pins, also below cluster version 3"},
	{key: succession.FenceKey, omissionReason: "a fence has no effect in a later ledger"},
	{key: ledger.CutsKey, omissionReason: "a cut removes keys, and follows from the merged policies"},
	{key: ledger.TimeEvidenceKey, omissionReason: "its versions name discarded records, and without it keys only expire later"},
	{key: ledger.DeletionIndexKey, omissionReason: "it indexes discarded records"},
	{key: membership.HeldVersionsKey, omissionReason: "it describes the files of the parent's members"},
	{key: transaction.SystemKeyPrefix + "time-barrier", omissionReason: "only conditions name it"},
}

// findSystemKeyKind returns nil for a key without a declared merge.
func findSystemKeyKind(key string) *systemKeyKind {
	for index := range systemKeyKinds {
		if kind := &systemKeyKinds[index]; key == kind.key || strings.HasSuffix(kind.key, "/") && strings.HasPrefix(key, kind.key) {
			return kind
		}
	}
	return nil
}

// DiscardedSettings collects the writes of system keys that a new ledger does not keep. The zero value has none.
type DiscardedSettings struct {
	// DroppedRuleNames is the operator's choice of the rules that end if the merged ones exceed ledger.MaxRuleCount.
	DroppedRuleNames []string

	writesByKind map[string][]transaction.Item
}

// AddWrite copies a write that needs a merge, and ignores any other.
func (d *DiscardedSettings) AddWrite(id ledger.TransactionID, key, value []byte) {
	if !transaction.IsSystemKey(key) {
		return
	}
	if kind := findSystemKeyKind(string(key)); kind != nil && kind.merge != nil {
		if d.writesByKind == nil {
			d.writesByKind = map[string][]transaction.Item{}
		}
		d.writesByKind[kind.key] = append(d.writesByKind[kind.key], transaction.Item{Key: bytes.Clone(key), Value: bytes.Clone(value), ID: id})
	}
}

// The values of SettingChange.Kind.
const (
	KindPin           = "pin"
	KindRule          = "rule"
	KindRetention     = "retention"
	KindSuccessionKey = "succession_key"
)

// SettingChange describes the merge of a setting, other than a principal, that a discarded transaction changed.
type SettingChange struct {
	Kind string `json:"kind"`
	// Name is a certificate's hash, a rule's name, a policy's prefix or a public key.
	Name string `json:"name"`
	// TransactionID is the discarded transaction that decides the result.
	TransactionID ledger.TransactionID `json:"transaction_id"`
	// Description states the result in whole sentences.
	Description string `json:"description"`
}

// MergedSettings is what a new ledger takes from the discarded writes.
type MergedSettings struct {
	Principals []PrincipalChange
	Settings   []SettingChange
	// Transactions belong in the first term. Every new ledger has cluster version 3, whatever its parent had, so each is valid there.
	Transactions [][]transaction.Write
	// Succession has no key if a discarded transaction changed that. The caller writes it, together with its own statement.
	Succession succession.Settings
	// ReplacedSuccessionKeys are the keys that the newest discarded transaction no longer names. The new ledger must name none of them.
	ReplacedSuccessionKeys []succession.PublicKey
}

// merger is one run of Merge.
type merger struct {
	MergedSettings
	// keptValues has the value of each system key at the kept version.
	keptValues map[string][]byte
	// addedRules are the merged rules that the kept version lacks.
	addedRules       []addedRule
	droppedRuleNames []string
	// failure ends the run.
	failure error
}

// Merge restricts the settings in kept by the discarded writes. It does not change kept.
func (d *DiscardedSettings) Merge(kept *store.Store) (MergedSettings, error) {
	page, err := kept.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.SystemKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	if err != nil {
		return MergedSettings{}, err
	}
	keptValues := map[string][]byte{}
	for _, item := range page.Items {
		keptValues[string(item.Key)] = item.Value
	}
	return d.mergeValues(keptValues)
}

func (d *DiscardedSettings) mergeValues(keptValues map[string][]byte) (_ MergedSettings, err error) {
	m := &merger{MergedSettings: MergedSettings{Principals: []PrincipalChange{}, Settings: []SettingChange{}}, keptValues: keptValues, droppedRuleNames: d.DroppedRuleNames}
	if m.Succession, err = succession.DecodeSettings(keptValues[succession.SettingsKey]); err != nil {
		return MergedSettings{}, err
	}
	for _, kind := range systemKeyKinds {
		writes := d.writesByKind[kind.key]
		slices.SortFunc(writes, func(left, right transaction.Item) int {
			return cmp.Or(cmp.Compare(left.ID.Term, right.ID.Term), cmp.Compare(left.ID.Version, right.ID.Version), bytes.Compare(left.Value, right.Value))
		})
		if kind.merge != nil {
			kind.merge(m, writes)
		}
		if m.failure != nil {
			return MergedSettings{}, m.failure
		}
	}
	return m.MergedSettings, nil
}

func (m *merger) addResult(kind, name string, id ledger.TransactionID, format string, arguments ...any) {
	m.Settings = append(m.Settings, SettingChange{Kind: kind, Name: name, TransactionID: id, Description: fmt.Sprintf(format, arguments...)})
}
