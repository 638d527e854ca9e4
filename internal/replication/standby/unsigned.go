package standby

import (
	"bytes"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// unsignedWrites holds the system writes that the node has received beyond its last applied record, in order of receipt. A promotion keeps their
// restrictions in force, so they outlast a reset of the Authenticator and a restart, until the store has passed their versions.
type unsignedWrites struct {
	Writes []SystemWrite `json:"writes"`
	// scannedVersion is that of the last frame of the current Authenticator whose writes are in Writes.
	scannedVersion ledger.Version
}

// saveUnsignedWrites brings the file up to date with the frames that wait for a checkpoint.
func (f *Follower) saveUnsignedWrites() error {
	saved, appliedVersion := &f.unsigned, f.records.Tree.GetSize()
	formerCount := len(saved.Writes)
	saved.Writes = slices.DeleteFunc(saved.Writes, func(write SystemWrite) bool { return write.ID.Version <= appliedVersion })
	hasChanged := len(saved.Writes) != formerCount
	var record ledger.Record
	for _, frame := range f.records.ListUnsignedFrames()[max(saved.scannedVersion, appliedVersion)-appliedVersion:] {
		if !bytes.Contains(frame, []byte(ledger.SystemKeyPrefix)) || record.DecodeBody(frame[ledger.FrameHeaderBytes:]) != nil {
			continue
		}
		for _, write := range record.Writes {
			if transaction.IsSystemKey(write.Key) && !slices.ContainsFunc(saved.Writes, func(earlier SystemWrite) bool {
				return earlier.ID == record.ID && bytes.Equal(earlier.Key, write.Key) && bytes.Equal(earlier.Value, write.Value)
			}) {
				saved.Writes, hasChanged = append(saved.Writes, SystemWrite{record.ID, bytes.Clone(write.Key), bytes.Clone(write.Value)}), true
			}
		}
	}
	if saved.scannedVersion = f.records.GetLastVersion(); !hasChanged {
		return nil
	}
	// A write leaves the file only after its record is durable.
	if err := f.writer.Chunks.Sync(); err != nil {
		return err
	}
	return f.files.writeFile(unsignedFileName, saved)
}
