package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// chunkVerifier checks the records of one chunk, independently of the verifiers
// of other chunks. It retains what ledgerVerifier needs to join the results.
type chunkVerifier struct {
	scan     *chunkScan
	trust    trustChecker
	upgrades upgradeChecker

	// isComplete is false if the scan failed.
	isComplete       bool
	previousTerm     ledger.Term
	previousTime     ledger.Timestamp
	transactionCount uint64
	snapshotCount    uint64
	checkpointCount  uint64
	// digestChange is the sum of the chunk's changes to the state digest.
	digestChange    ledger.StateDigest
	restored        restoredState
	firstSnapshot   snapshotPoint
	firstCheckpoint checkpointPoint
	lastCheckpoint  checkpointPoint
	// earlierCheckpoints cover versions of earlier chunks. ledgerVerifier checks their roots, since it has the scan of the previous chunk.
	earlierCheckpoints []checkpointPoint
	// trustVersions holds the versions of the genesis, checkpoint, membership and upgrade records.
	trustVersions []ledger.Version
	// sortedKeys is the buffer of findRepeatedKey.
	sortedKeys [][]byte
}

// snapshotPoint is a snapshot record with the chunk's digestChange up to it.
type snapshotPoint struct {
	location     Location
	recorded     ledger.StateDigest
	digestChange ledger.StateDigest
}

// computeStartDigest returns the digest before the chunk that the snapshot implies.
func (p snapshotPoint) computeStartDigest() ledger.StateDigest {
	p.recorded.SubtractHash(ledger.Hash(p.digestChange))
	return p.recorded
}

func (p snapshotPoint) checkDigest(startDigest ledger.StateDigest) error {
	startDigest.AddHash(ledger.Hash(p.digestChange))
	return checkStateDigest(p.recorded, startDigest)
}

// checkpointPoint is a checkpoint record.
type checkpointPoint struct {
	ledger.Checkpoint
	location Location
	note     []byte
}

func (p checkpointPoint) checkOrder(previous checkpointPoint) error {
	if p.Version < previous.Version {
		return fmt.Errorf("checkpoint covers version %d, expected at least the previous checkpoint's %d", p.Version, previous.Version)
	}
	return nil
}

func (v *chunkVerifier) verifyRecords(ctx context.Context) error {
	return v.scan.visitRecords(ctx, func(record *ledger.Record, frame []byte) error {
		v.trust.addRecord(record, frame, v.scan.frameLocation)
		err := v.checkRecord(record, frame)
		if err == nil {
			return nil
		}
		return &CheckError{Location: v.scan.frameLocation, Err: err}
	})
}

func (v *chunkVerifier) checkRecord(record *ledger.Record, frame []byte) error {
	genesis, version := v.scan.genesis, record.ID.Version
	if header := v.scan.builder.GetHeader(); version == header.GetFirstVersion() {
		v.previousTerm, v.previousTime = header.PreviousTerm, header.PreviousTime
	}
	switch {
	case record.ID.Term < v.previousTerm:
		return fmt.Errorf("term is %d, expected at least the previous record's %d", record.ID.Term, v.previousTerm)
	case record.Time < v.previousTime:
		return fmt.Errorf("time is %d, expected at least the previous record's %d", record.Time, v.previousTime)
	}
	v.previousTerm, v.previousTime = record.ID.Term, record.Time

	if genesis.IsGenesisVersion(version) {
		v.trustVersions = append(v.trustVersions, version)
		return checkGenesisRecord(genesis.GetGenesisAt(version), v.scan.builder.GetHeader(), frame)
	}
	if err := v.restored.addRecord(genesis.GetCopiedParent(), record); err != nil {
		return err
	}
	if record.Kind == ledger.KindCheckpoint || record.Kind == ledger.KindMembership || record.Kind == ledger.KindUpgrade {
		v.trustVersions = append(v.trustVersions, version)
	}
	switch {
	case genesis.IsSnapshotVersion(version) != (record.Kind == ledger.KindSnapshot):
		return fmt.Errorf("record kind is %d, expected a snapshot record (kind %d) at exactly the multiples of %d",
			record.Kind, ledger.KindSnapshot, genesis.GetGenesisAt(version).SnapshotInterval)
	case record.Kind == ledger.KindTransaction:
		return v.checkTransaction(record)
	case record.Kind == ledger.KindSnapshot:
		return v.checkSnapshot(record)
	case record.Kind == ledger.KindCheckpoint:
		return v.checkCheckpoint(record)
	case record.Kind == ledger.KindMembership:
		return nil // The trustChecker checks it.
	case record.Kind == ledger.KindUpgrade:
		return v.upgrades.addRecord(genesis, record, v.scan.frameLocation)
	default:
		return fmt.Errorf("record kind %d is not valid after version 1", record.Kind)
	}
}

func (v *chunkVerifier) checkTransaction(record *ledger.Record) error {
	for index := range record.Writes {
		switch write := &record.Writes[index]; {
		case write.PreviousVersion >= record.ID.Version:
			return fmt.Errorf("write of key %.200q has previous version %d, expected less than %d", write.Key, write.PreviousVersion, record.ID.Version)
		case write.Replaces && write.PreviousVersion == 0:
			return fmt.Errorf("write of key %.200q replaces a value but has no previous version", write.Key)
		}
	}
	if key, found := v.findRepeatedKey(record.Writes); found {
		return fmt.Errorf("record writes key %.200q more than once", key)
	}
	v.digestChange.ApplyRecord(record)
	v.transactionCount++
	return nil
}

func (v *chunkVerifier) findRepeatedKey(writes []ledger.Write) ([]byte, bool) {
	v.sortedKeys = v.sortedKeys[:0]
	for index := range writes {
		v.sortedKeys = append(v.sortedKeys, writes[index].Key)
	}
	slices.SortFunc(v.sortedKeys, bytes.Compare)
	for index := 1; index < len(v.sortedKeys); index++ {
		if bytes.Equal(v.sortedKeys[index-1], v.sortedKeys[index]) {
			return v.sortedKeys[index], true
		}
	}
	return nil, false
}

// checkSnapshot checks later snapshots against the chunk's first, which
// ledgerVerifier checks against the preceding chunks.
func (v *chunkVerifier) checkSnapshot(record *ledger.Record) error {
	recorded, err := parseStateDigest(record)
	if err != nil {
		return err
	}
	if genesis := v.scan.genesis.GetGenesisAt(record.ID.Version); genesis.GetContinuedGenesis() != nil &&
		record.ID.Version == genesis.GetID().Version+1 && recorded.String() != genesis.Parent.StateDigest {
		return fmt.Errorf("state digest after the restore is %s, expected the parent's %s", recorded, genesis.Parent.StateDigest)
	}
	snapshot := snapshotPoint{location: v.scan.frameLocation, recorded: recorded, digestChange: v.digestChange}
	if v.snapshotCount++; v.snapshotCount == 1 {
		v.firstSnapshot = snapshot
		return nil
	}
	return snapshot.checkDigest(v.firstSnapshot.computeStartDigest())
}

func (v *chunkVerifier) checkCheckpoint(record *ledger.Record) error {
	signed, err := parseCheckpointRecord(v.scan.genesis, record)
	if err != nil {
		return err
	}
	checkpoint := checkpointPoint{Checkpoint: signed, location: v.scan.frameLocation, note: bytes.Clone(record.Payload)}
	if err := checkpoint.checkOrder(v.lastCheckpoint); err != nil {
		return err
	}
	v.lastCheckpoint = checkpoint
	if v.checkpointCount++; v.checkpointCount == 1 {
		v.firstCheckpoint = checkpoint
	}

	if signed.Version < v.scan.handle.name.FirstVersion {
		v.earlierCheckpoints = append(v.earlierCheckpoints, checkpoint)
		return nil
	}
	root, err := computeRoot(v.scan.handle, v.scan.builder, signed.Version)
	if err != nil {
		return err
	}
	return checkRoot(signed, root)
}

func checkRoot(signed ledger.Checkpoint, computed ledger.Hash) error {
	if signed.Root != computed {
		return fmt.Errorf("signed root of version %d is %s, computed %s: a record at or before that version was rewritten", signed.Version, signed.Root, computed)
	}
	return nil
}
