package cluster

import "hubbard.example/ledgerkv/ledger"

// ArchiveStatus describes a node's use of its archive.
type ArchiveStatus struct {
	// ArchivedVersion ends the chunks that the node has found in the archive.
	ArchivedVersion ledger.Version `json:"archived_version"`
	// PrunedVersion is the last version without a local copy, or 0.
	PrunedVersion   ledger.Version `json:"pruned_version"`
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// RestorableVersion ends the transactions that are archived with their signature. It is 0 while earlier records are missing, or it is unknown.
	RestorableVersion ledger.Version `json:"restorable_version"`
	// LagSeconds is how long the oldest record that the archive lacks has been committed. Behind is set if that exceeds max_lag.
	LagSeconds float64 `json:"lag_seconds"`
	Behind     bool    `json:"behind"`
	// Unreachable is set once the node has failed to read the location for longer than max_lag.
	Unreachable bool `json:"unreachable,omitempty"`
	// Failure is why archiving is being retried.
	Failure string `json:"failure,omitempty"`
	// Alarms describes the first of AlarmCount objects that differ or are missing.
	AlarmCount int      `json:"alarm_count"`
	Alarms     []string `json:"alarms,omitempty"`
}
