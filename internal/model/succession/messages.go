package succession

import "hubbard.example/ledgerkv/ledger"

// SettingsChange is the body of PUT /v1/succession/settings. Repeating it changes nothing.
type SettingsChange struct {
	// PublicKey, unless empty, replaces the key.
	PublicKey        PublicKey `json:"public_key,omitempty"`
	AddedAddresses   []string  `json:"add_standby_addresses,omitempty"`
	RemovedAddresses []string  `json:"remove_standby_addresses,omitempty"`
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
}
