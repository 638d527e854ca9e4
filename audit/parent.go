package audit

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// restoredState sums the restored records of a ledger that has a parent.
type restoredState struct {
	keyCount uint64
	// digest is the sum of the keys' entry hashes in the parent.
	digest ledger.StateDigest
}

// addRecord takes every record after the genesis record. parent may be nil.
func (s *restoredState) addRecord(parent *ledger.Parent, record *ledger.Record) error {
	switch {
	case parent == nil || record.ID.Term > parent.FirstTerm || record.ID.Term == parent.FirstTerm && record.Kind == ledger.KindSnapshot:
		return nil
	case record.ID.Term < parent.FirstTerm:
		return fmt.Errorf("term is %d, expected at least the first term %d of a restored ledger", record.ID.Term, parent.FirstTerm)
	case record.Kind != ledger.KindTransaction:
		return fmt.Errorf("record kind is %d, expected a restored record or a snapshot record in term %d", record.Kind, parent.FirstTerm)
	}
	hash, err := parent.HashRestoredKey(record)
	s.addState(restoredState{keyCount: 1, digest: ledger.StateDigest(hash)})
	return err
}

func (s *restoredState) addState(other restoredState) {
	s.keyCount += other.keyCount
	s.digest.AddHash(ledger.Hash(other.digest))
}

// checkComplete requires that the restored records are the state that parent names.
func (s *restoredState) checkComplete(parent *ledger.Parent) error {
	if s.keyCount != parent.KeyCount || s.digest.String() != parent.StateDigest {
		return fmt.Errorf("the restored records hold %d keys with digest %s, expected the parent's %d keys with digest %s",
			s.keyCount, s.digest, parent.KeyCount, parent.StateDigest)
	}
	return nil
}

// checkChild requires that this verified ledger is the one that link names.
func (v *ledgerVerifier) checkChild(ctx context.Context, roots *rootFinder, link *ledger.Parent) error {
	source, version := v.lastScan.handle.source, link.TransactionID.Version
	if version > v.result.LastVersion {
		return newCheckError(v.lastScan.frameLocation, "ledger is truncated: it ends at version %d, and the child was restored from version %d", v.result.LastVersion, version)
	}
	root, err := roots.findRoot(ctx, version)
	if err != nil {
		return err
	}
	// Verify has checked the snapshot record from which the digest is replayed.
	var id ledger.TransactionID
	var digest ledger.StateDigest
	versions := Range{From: version - version%roots.genesis.SnapshotInterval, To: version}
	if err := readRange(ctx, source, versions, func(record *ledger.Record, _ Location) (err error) {
		if id = record.ID; record.Kind == ledger.KindSnapshot {
			digest, err = parseStateDigest(record)
		}
		digest.ApplyRecord(record)
		return err
	}); err != nil {
		return err
	}
	if id != link.TransactionID || root.String() != link.TreeRoot || digest.String() != link.StateDigest {
		return locateError(ctx, source, version, fmt.Errorf("the child names transaction %s with root %s and state digest %s, computed %s, %s and %s",
			link.TransactionID, link.TreeRoot, link.StateDigest, id, root, digest))
	}
	return nil
}
