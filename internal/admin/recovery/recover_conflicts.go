package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// errLogsConflict reports uncommitted entries in two logs, either of which the lost nodes may have committed.
var errLogsConflict = errors.New("the survivors' logs conflict")

var errUnmarkedLog = errors.New("a release before 0.2.0 wrote these survivors' logs without an end marker, so the erasure of their last writes cannot be detected")

// orderSurvivors puts the preferred survivor first, and orders the others as an election does.
func (r *recovery) orderSurvivors() error {
	r.candidates = slices.Clone(r.result.Survivors)
	slices.SortStableFunc(r.candidates, func(left, right *Survivor) int {
		return cmp.Or(cmp.Compare(max(right.log.End.Term, right.LastID.Term), max(left.log.End.Term, left.LastID.Term)),
			cmp.Compare(right.LastID.Version, left.LastID.Version), right.log.End.Compare(left.log.End), cmp.Compare(left.unbrokenIndex, right.unbrokenIndex))
	})
	if r.PreferredDirectory != "" {
		index := slices.IndexFunc(r.candidates, func(s *Survivor) bool { return filepath.Clean(s.Directory) == filepath.Clean(r.PreferredDirectory) })
		if index < 0 {
			return fmt.Errorf("%w: --prefer is %q, expected one of the data directories %q", provision.ErrInvalidOptions, r.PreferredDirectory, r.Directories)
		}
		r.preferred = r.candidates[index]
		index = slices.IndexFunc(r.candidates, func(s *Survivor) bool { return !r.contradictsPreferredLog(s) })
		preferred := r.candidates[index]
		r.candidates = slices.Insert(slices.Delete(r.candidates, index, index+1), 0, preferred)
	}
	r.result.SourceID = r.candidates[0].NodeID
	return nil
}

// contradictsPreferredLog reports whether --prefer gives up the records of s. It does not if the
// log of s continues the preferred one, or has committed the index at which that ends.
func (r *recovery) contradictsPreferredLog(s *Survivor) bool {
	return r.preferred != nil && s != r.preferred && !s.hasEntry(r.preferred.log.End) && s.log.CommitIndex < r.preferred.log.End.Index
}

// findLogLoss returns nil unless a survivor may have lost the end of its log, and with it the last copy of an acknowledged write.
// Nothing in such a log bounds the lost entries, so no length of another log proves that it has them.
func (r *recovery) findLogLoss(voterIDs []ledger.NodeID) (loss error) {
	var shortIDs []ledger.NodeID
	for _, survivor := range r.candidates {
		// A completed recovery query does bound the entries that the node had acknowledged.
		reachesBound := func(other *Survivor) bool { return other.log.End.Compare(survivor.minVotePosition) >= 0 }
		if survivor.hasUnknownLogEnd || !slices.ContainsFunc(r.candidates, reachesBound) {
			shortIDs = append(shortIDs, survivor.NodeID)
			loss = cmp.Or(loss, fmt.Errorf("%w: survivor %s may have had later entries than log index %d: %s",
				ledgercopy.ErrRecordsUnreadable, survivor.Directory, survivor.log.End.Index, survivor.Damage))
		}
	}
	if r.hasIntactLogInEveryMajority(voterIDs, shortIDs) {
		return nil
	}
	return loss
}

// hasIntactLogInEveryMajority counts no directory of shortIDs, since a second directory of a node with a short log may be an older copy.
func (r *recovery) hasIntactLogInEveryMajority(voterIDs, shortIDs []ledger.NodeID) bool {
	missingIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id ledger.NodeID) bool {
		return !slices.Contains(shortIDs, id) && slices.ContainsFunc(r.candidates, func(s *Survivor) bool { return s.NodeID == id && s.Damage == "" })
	})
	return len(missingIDs) < cluster.GetMajority(len(voterIDs))
}

// checkUnmarkedLogs asks for consent if a write may be in no other log than those of releases before 0.2.0.
// Such a log has no end marker, so one whose last writes were erased equals one that never had them.
func (r *recovery) checkUnmarkedLogs(voterSets [][]ledger.NodeID) error {
	var unmarkedIDs []ledger.NodeID
	var directories []string
	for _, survivor := range r.result.Survivors {
		if survivor.log.IsUnmarked && !survivor.hasUnknownLogEnd {
			unmarkedIDs, directories = append(unmarkedIDs, survivor.NodeID), append(directories, survivor.Directory)
		}
	}
	if len(unmarkedIDs) == 0 || !slices.ContainsFunc(voterSets, func(voterIDs []ledger.NodeID) bool { return !r.hasIntactLogInEveryMajority(voterIDs, unmarkedIDs) }) {
		return nil
	}
	err := fmt.Errorf("%w: %q", errUnmarkedLog, directories)
	lastID := r.parent.Store.GetPosition().LastID
	if !r.AcceptUnmarkedLog && !r.AcceptLoss {
		return fmt.Errorf("%w\nthe last record is %s; if no client has a later transaction ID, or you accept its loss, add --accept-unmarked-log", err, lastID)
	}
	r.result.MayLoseWrites = true
	r.parent.AddWarning("any writes after %s are lost: %v", lastID, err)
	return nil
}

// listVoterSets returns each set of voters whose majority may have committed the last writes. A node uses the
// previous voters until it learns that the handover is committed, so they count until the new ones have signed a checkpoint.
func (r *recovery) listVoterSets() ([][]ledger.NodeID, error) {
	verifier, err := ledger.NewVerifier(r.Genesis, r.parent.Store.GetPosition().Chain...)
	if err != nil {
		return nil, err
	}
	return [][]ledger.NodeID{verifier.GetSigningMembership(r.getAuthenticatedVersion()).GetVoterIDs(), verifier.GetMembership().GetVoterIDs()}, nil
}

// assessLoss compares every survivor with the recovered state.
func (r *recovery) assessLoss() error {
	voterSets, err := r.listVoterSets()
	if err != nil {
		return err
	}
	r.result.MissingIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(voterSets...))))
	for _, survivor := range r.result.Survivors {
		if survivor.Damage == "" {
			r.result.MissingIDs = slices.DeleteFunc(r.result.MissingIDs, func(id ledger.NodeID) bool { return id == survivor.NodeID })
		}
		if err := r.findConflict(survivor); err != nil {
			return fmt.Errorf("survivor %s: %w", survivor.Directory, err)
		}
		r.result.MayLoseWrites = r.result.MayLoseWrites || survivor.Conflict != nil
	}
	isMajorityMissing := func(voterIDs []ledger.NodeID) bool {
		missingIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id ledger.NodeID) bool { return !slices.Contains(r.result.MissingIDs, id) })
		return len(missingIDs) >= cluster.GetMajority(len(voterIDs))
	}
	// Otherwise a survivor has every committed entry, and so has the log that would win an election.
	if slices.ContainsFunc(voterSets, isMajorityMissing) {
		r.result.MayLoseWrites = true
		return r.checkConflictsDecided()
	}
	return nil
}

// checkConflictsDecided fails if a record that is not kept may have committed. A log with a higher
// term does not rule that out: its leader may have lost the next election to a holder of the record.
func (r *recovery) checkConflictsDecided() error {
	for _, survivor := range r.candidates {
		first := survivor.Conflict
		if first != nil && !r.contradictsPreferredLog(survivor) && !r.isDisproved(*first) {
			source := r.candidates[0]
			return fmt.Errorf("%w: %s has the records %s to %s, and %s has entries of term %d in their place, with records through %s. "+
				"Only the missing nodes %v knew which were acknowledged; ask the clients, and name the log to keep with --prefer DATA_DIR",
				errLogsConflict, survivor.Directory, first, survivor.LastID, source.Directory, source.log.End.Term, source.LastID, r.result.MissingIDs)
		}
	}
	return nil
}

// isDisproved reports whether a record that is not kept, and is not lost to damage, can never have committed.
func (r *recovery) isDisproved(first ledger.TransactionID) bool {
	// The nodes write only committed records to a location.
	if first.Version <= max(r.signedVersion, r.includedVersion) {
		return true
	}
	// Every committed record precedes a committed entry of a later term, and each version commits once.
	return slices.ContainsFunc(r.candidates, func(other *Survivor) bool {
		return other.committedTerm > first.Term || other.CommittedID.Version >= first.Version
	})
}

func (r *recovery) findConflict(survivor *Survivor) error {
	isKept := func(id ledger.TransactionID) (bool, error) {
		status, err := r.parent.Store.GetTransactionStatus(id)
		return id.IsZero() || status == transaction.StatusCommitted, err
	}
	isLossReported := func(id ledger.TransactionID) bool {
		return r.isTruncated && id.Version > r.parent.Store.GetPosition().LastID.Version
	}
	if kept, err := isKept(survivor.CommittedID); err != nil {
		return err
	} else if !kept && !isLossReported(survivor.CommittedID) {
		return fmt.Errorf("it committed %s, which node %d lacks; the ledgers diverge, so recover from one of them alone", survivor.CommittedID, r.result.SourceID)
	}
	return visitEntries(slices.Concat(survivor.log.Entries, survivor.log.Unconfirmed), func(position cluster.LogPosition, batch *transaction.Batch) error {
		if batch == nil || batch.RecordCount == 0 {
			return nil
		}
		if kept, err := isKept(getLastID(batch)); kept || err != nil {
			return err
		}
		if !isLossReported(getLastID(batch)) && survivor.hasEntry(position) {
			survivor.Conflict = cmp.Or(survivor.Conflict, &ledger.TransactionID{Term: batch.Term, Version: batch.FirstVersion})
		}
		// A batch commits whole, so the disproof of its first record covers the others.
		if first := (ledger.TransactionID{Term: batch.Term, Version: batch.FirstVersion}); !isLossReported(getLastID(batch)) && r.isDisproved(first) {
			return r.parent.ObserveReplaced(batch.Frames)
		}
		return r.parent.ObserveDiscarded(batch.Frames)
	})
}
