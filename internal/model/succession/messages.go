package succession

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// SettingsChange is the body of PUT /v1/succession/settings. Repeating it changes nothing.
type SettingsChange struct {
	// PublicKey, unless empty, replaces the key.
	PublicKey        PublicKey `json:"public_key,omitempty"`
	AddedAddresses   []string  `json:"add_standby_addresses,omitempty"`
	RemovedAddresses []string  `json:"remove_standby_addresses,omitempty"`
	// StandbyLedgerID, unless empty, is the ledger that the standby at AddedAddresses would start.
	StandbyLedgerID string `json:"standby_ledger_id,omitempty"`
	// BaseVersion, unless nil, is the SettingsVersion that the sender has read. Any later write of the settings voids the request, which may have been delayed.
	BaseVersion *ledger.Version `json:"base_version,omitzero"`
}

// ApplyChange returns the settings to write, or why change is invalid. It ignores change.BaseVersion.
func (s Settings) ApplyChange(change SettingsChange) (Settings, error) {
	if err := ValidateAddresses(change.AddedAddresses); err != nil {
		return s, err
	} else if change.StandbyLedgerID != "" && !IsLedgerID(change.StandbyLedgerID) {
		return s, fmt.Errorf("standby_ledger_id is %.64q, expected 32 lowercase hexadecimal digits", change.StandbyLedgerID)
	}
	next := Settings{PublicKey: cmp.Or(change.PublicKey, s.PublicKey), Statements: s.Statements, StandbyLedgers: map[string]string{}}
	for _, address := range slices.Concat(s.StandbyAddresses, change.AddedAddresses) {
		if slices.Contains(next.StandbyAddresses, address) || slices.Contains(change.RemovedAddresses, address) {
			continue
		}
		next.StandbyAddresses = append(next.StandbyAddresses, address)
		if change.StandbyLedgerID != "" && slices.Contains(change.AddedAddresses, address) {
			next.StandbyLedgers[address] = change.StandbyLedgerID
		} else if ledgerID, exists := s.StandbyLedgers[address]; exists {
			next.StandbyLedgers[address] = ledgerID
		}
	}
	// A standby that is registered now starts with the present key.
	if slices.ContainsFunc(s.StandbyAddresses, func(address string) bool { return slices.Contains(next.StandbyAddresses, address) }) {
		formerKeys := slices.DeleteFunc(append(slices.Clone(s.FormerKeys), s.PublicKey), func(key PublicKey) bool { return key == next.PublicKey })
		next.FormerKeys = formerKeys[max(len(formerKeys)-MaxFormerKeyCount, 0):]
	}
	return next, errors.Join(next.PublicKey.Validate(), ValidateAddresses(next.StandbyAddresses))
}

// State is the response to a request for the settings or the fence.
type State struct {
	Settings
	// SettingsVersion is that of the last write of SettingsKey, or 0.
	SettingsVersion ledger.Version `json:"settings_version"`
	Fence
}

// Position is the response to GET /v1/backup/position: the end of the ledger at some time during the request.
type Position struct {
	LastID ledger.TransactionID `json:"transaction_id"`
	// Root is the tree root at LastID, in hexadecimal.
	Root string `json:"root"`
	// IsFenced is set if a successor may already have later writes.
	IsFenced bool `json:"fenced"`
	// Time is set on request. No record after LastID has an earlier one.
	Time ledger.Timestamp `json:"time,omitzero"`
}
