package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// restoredState sums the restored records of a ledger that release 0.1.0 restored.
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

// parseCopiedParent returns the parent whose live keys follow record, which has version 1, or nil.
func parseCopiedParent(record *ledger.Record) (*ledger.Parent, error) {
	genesis, err := ledger.ParseGenesis(record.Payload)
	if err != nil {
		return nil, err
	}
	return genesis.GetCopiedParent(), nil
}

// checkParent requires that the verified records, which start in the file first, reach the genesis record and hold every restored record.
func (v *ledgerVerifier) checkParent(genesis *ledger.Genesis, first chunkFile) error {
	result, genesisVersion := &v.result, genesis.GetID().Version
	if result.LastVersion < genesisVersion && result.HasLaterChunks {
		return nil // The range is an ancestor's, whose keys the genesis record names.
	} else if result.LastVersion < genesisVersion {
		return newCheckError(v.lastScan.frameLocation, "%w: ledger ends at version %d, and its genesis record has version %d", ledger.ErrTruncated, result.LastVersion, genesisVersion)
	}
	if copied := genesis.GetCopiedParent(); copied != nil && result.FirstVersion == ledger.GenesisID.Version {
		if err := v.restored.checkComplete(copied); err != nil {
			return &CheckError{Location: first.getStartLocation(), Err: err}
		}
	}
	if result.FirstVersion <= genesisVersion {
		result.Parent = genesis.Parent
	}
	return nil
}

// DiscardedTransactions describes a ledger's transactions after the last record that a restore kept.
type DiscardedTransactions struct {
	LastKeptID ledger.TransactionID `json:"last_kept_transaction_id"`
	// SignedCount is the number of transactions from FirstSignedID through LastSignedID, all of which a checkpoint covers.
	SignedCount   uint64               `json:"signed_count"`
	FirstSignedID ledger.TransactionID `json:"first_signed_transaction_id,omitzero"`
	LastSignedID  ledger.TransactionID `json:"last_signed_transaction_id,omitzero"`
	UnsignedCount uint64               `json:"unsigned_count"`
}

func (d *DiscardedTransactions) addTransaction(id ledger.TransactionID, signedVersion ledger.Version) {
	if id.Version > signedVersion {
		d.UnsignedCount++
		return
	}
	d.SignedCount, d.FirstSignedID, d.LastSignedID = d.SignedCount+1, cmp.Or(d.FirstSignedID, id), id
}

// checkChild requires that this verified ledger is the one that link names, and counts its later transactions.
func (v *ledgerVerifier) checkChild(ctx context.Context, roots *rootFinder, link *ledger.Parent) error {
	source, version := v.lastScan.handle.source, link.TransactionID.Version
	if version > v.result.LastVersion {
		return newCheckError(v.lastScan.frameLocation, "ledger is truncated: it ends at version %d, and the child was restored from version %d", v.result.LastVersion, version)
	}
	if link.Genesis != nil && !bytes.Equal(link.Genesis.GetRecord().Payload, roots.genesis.GetGenesisAt(version).GetRecord().Payload) {
		return newCheckError(roots.files[0].getStartLocation(), "the child holds another trust.json of ledger %s", link.LedgerID)
	}
	if err := checkVersionAvailable(roots.genesis, version); err != nil {
		return err
	}
	root, err := roots.findRoot(ctx, version)
	if err != nil {
		return err
	}
	// Verify has checked the snapshot record from which the digest is replayed.
	var id ledger.TransactionID
	var digest ledger.StateDigest
	v.result.Discarded = &DiscardedTransactions{LastKeptID: link.TransactionID}
	versions := Range{From: roots.genesis.GetLastSnapshotVersion(version), To: v.result.LastVersion}
	if err := readRange(ctx, source, versions, func(record *ledger.Record, _ Location) (err error) {
		if record.ID.Version > version {
			if record.Kind == ledger.KindTransaction {
				v.result.Discarded.addTransaction(record.ID, v.result.SignedVersion)
			}
			return nil
		}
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
