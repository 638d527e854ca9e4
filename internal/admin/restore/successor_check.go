package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// successionEvidence is what the kept and the discarded records say about the standbys of a ledger.
type successionEvidence struct {
	// fence is the newest one.
	fence succession.Fence
	// standbyIDs are the ledgers that the registered standbys would start. Release 0.3.0 registers "".
	standbyIDs []string
}

func (e *successionEvidence) addWrite(version ledger.Version, key, value []byte) {
	switch string(key) {
	case succession.FenceKey:
		if version > e.fence.FenceVersion {
			e.fence = succession.DecodeFence(value, version)
		}
	case succession.SettingsKey:
		settings, _ := succession.DecodeSettings(value) // An invalid value registers no standby.
		for _, address := range settings.StandbyAddresses {
			if ledgerID := settings.StandbyLedgers[address]; !slices.Contains(e.standbyIDs, ledgerID) {
				e.standbyIDs = append(e.standbyIDs, ledgerID)
			}
		}
	}
}

// addDiscardedWrite takes a write that the new ledger does not keep.
func (p *ParentState) addDiscardedWrite(id ledger.TransactionID, key, value []byte) {
	p.discarded.AddWrite(id, key, value)
	p.evidence.addWrite(id.Version, key, value)
}

// checkSuccessors fails if the source shows that a standby of genesis was promoted, since the new ledger would lack its writes and revocations.
// A ledger that another restore has started may be a drill, so it gives a warning.
func (t Target) checkSuccessors(ctx context.Context, genesis *ledger.Genesis, parent *ParentState) error {
	evidence := &parent.evidence
	for _, key := range []string{succession.FenceKey, succession.SettingsKey} {
		entry, err := parent.Store.GetEntry([]byte(key))
		if err != nil {
			return err
		}
		evidence.addWrite(entry.ID.Version, []byte(key), entry.Value)
	}
	var failures error
	promotedID := ""
	if fence := evidence.fence; fence.FinalVersion != 0 && fence.FenceVersion > genesis.GetID().Version { // An ancestor's fence is not in force.
		promotedID = fence.FencedFor
	}
	descendants := map[string]*ledger.Genesis{}
	for _, bucket := range parent.listSearchedBuckets() {
		if err := findDescendants(ctx, bucket, genesis, descendants); err != nil && len(evidence.standbyIDs) > 0 {
			failures = errors.Join(failures, fmt.Errorf("ledger %s has had a standby, and the search for its records failed: %w", genesis.LedgerID, err))
		}
	}
	for _, ledgerID := range slices.Sorted(maps.Keys(descendants)) {
		child := descendants[ledgerID]
		for child.GetContinuedGenesis().LedgerID != genesis.LedgerID {
			child = child.GetContinuedGenesis()
		}
		if child.Parent.IsComplete || slices.Contains(evidence.standbyIDs, child.LedgerID) || slices.Contains(evidence.standbyIDs, "") {
			failures = errors.Join(failures, fmt.Errorf("the source also holds ledger %s, which continues ledger %s after %s", ledgerID, genesis.LedgerID, child.Parent.TransactionID))
		} else {
			parent.AddWarning("the source also holds ledger %s, which an earlier restore started after %s; unless that was a drill, "+
				"restore with its trust.json, since this ledger lacks its writes and revocations", ledgerID, child.Parent.TransactionID)
		}
	}
	if promotedID != "" && descendants[promotedID] == nil {
		failures = errors.Join(failures, fmt.Errorf("version %d of ledger %s is the final fence of a planned switch to ledger %.64q", evidence.fence.FenceVersion, genesis.LedgerID, promotedID))
	}
	switch {
	case failures == nil:
	case t.IgnoreSuccessor:
		parent.AddWarning("the new ledger lacks every write and revocation of a successor: %v", failures)
	default:
		return fmt.Errorf("%w; give the trust.json of the newest successor, which its nodes and the standby's directory have, "+
			"or give up its writes and revocations with --ignore-successor", failures)
	}
	return nil
}

func (p *ParentState) listSearchedBuckets() (buckets []objectstore.Bucket) {
	for _, stored := range p.Locations {
		buckets = append(buckets, stored.Archive.Bucket)
	}
	if p.ArchiveBucket != nil && !p.IsArchiveAbsent {
		buckets = append(buckets, p.ArchiveBucket)
	}
	return buckets
}

// findDescendants adds each ledger of bucket that continues ancestor. Its description is not authenticated, and can only stop a restore.
func findDescendants(ctx context.Context, bucket objectstore.Bucket, ancestor *ledger.Genesis, descendants map[string]*ledger.Genesis) error {
	ledgerIDs, failures := archive.ListLedgerIDs(ctx, bucket, math.MaxInt)
	for _, ledgerID := range ledgerIDs {
		if ledgerID == ancestor.LedgerID {
			continue
		}
		described, err := archive.New(bucket, ledgerID).ReadGenesis(ctx)
		if err != nil {
			// The bucket may be shared with other clusters, whose damage is not this one's.
			if ledgercopy.IsOutage(err) {
				failures = errors.Join(failures, err)
			}
			continue
		}
		for earlier := described.GetContinuedGenesis(); earlier != nil; earlier = earlier.GetContinuedGenesis() {
			if earlier.LedgerID == ancestor.LedgerID {
				descendants[ledgerID] = described
			}
		}
	}
	return failures
}
