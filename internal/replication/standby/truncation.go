package standby

import "hubbard.example/ledgerkv/ledger"

// TruncationFileName holds a Truncation, in the data directory, until the node has caught up with the cluster.
const TruncationFileName = "standby-truncated.json"

// Truncation says that damage has taken the last records from a node's ledger. A sibling may have them.
type Truncation struct {
	// LastVersion ended the ledger before. It is 0 if the node found the damage at its start.
	LastVersion ledger.Version `json:"last_version"`
}

// MayExceed reports whether a lost record may follow version.
func (t *Truncation) MayExceed(version ledger.Version) bool {
	return t != nil && (t.LastVersion == 0 || t.LastVersion > version)
}

// RecordTruncation follows the end of Run after damage to a chunk, at which the next Open may truncate the ledger.
func (f *Follower) RecordTruncation() error {
	return f.recordTruncation(f.writer.Store.GetPosition().LastID.Version)
}

// recordTruncation keeps an earlier file that covers lastVersion or, if that is 0, the records that the ledger has lost.
func (f *Follower) recordTruncation(lastVersion ledger.Version) error {
	if earlier, _ := f.files.readTruncation(); earlier.MayExceed(f.writer.Chunks.GetLastID().Version) {
		return nil
	}
	return f.files.writeFile(TruncationFileName, Truncation{LastVersion: lastVersion})
}

// clearTruncation follows the cluster's confirmation that the node is current.
func (f *Follower) clearTruncation() error {
	if truncation, err := f.files.readTruncation(); truncation == nil && err == nil {
		return nil
	}
	return f.files.removeEntries(TruncationFileName)
}

// readTruncation returns nil if there is no file.
func (d Directory) readTruncation() (*Truncation, error) {
	truncation := new(Truncation)
	if exists, err := d.readFile(TruncationFileName, truncation); !exists {
		return nil, err
	}
	return truncation, nil
}
