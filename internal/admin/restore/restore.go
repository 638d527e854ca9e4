package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures Run.
type Options struct {
	Target
	// Bucket holds a backup or an archive. It is not trusted.
	Bucket objectstore.Bucket
	// Location is the directory or URL of Bucket, or is empty.
	Location string
	// Genesis is the trust.json of the ledger to restore.
	Genesis *ledger.Genesis
	// Version is the last record to keep. Zero selects the newest that is allowed.
	Version ledger.Version
	// IncludeUnsigned allows the records that no checkpoint in Bucket covers.
	IncludeUnsigned bool
	// ForgetParent allows, as the source, a ledger that release 0.1.0 restored and that has no
	// snapshot. Only its snapshots hold the request IDs and transaction IDs of its parent.
	ForgetParent bool
}

// Result describes a restore.
type Result struct {
	*NewLedger
	// SnapshotVersion is where the replay began; 0 for the genesis record.
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// SignedVersion and LastVersion describe the source.
	SignedVersion ledger.Version `json:"signed_version"`
	LastVersion   ledger.Version `json:"last_version"`
	// DiscardedCount is the number of transactions in the source after the restored version.
	DiscardedCount uint64 `json:"discarded_transaction_count"`
}

var (
	// errUnusableSnapshot marks a failure that an older snapshot may not have.
	errUnusableSnapshot = errors.New("unusable snapshot")
	// errSnapshotUnsigned reports a snapshot whose record the source lacks, or holds without a signature.
	errSnapshotUnsigned = errors.New("no signed record")
)

// Run creates a cluster with the state of a backup or an archive at one
// version: the newest usable snapshot, and the records after it.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	stored, err := ledgercopy.ListEnd(ctx, options.Bucket, options.Genesis)
	if err == nil && len(stored.Copies) == 0 {
		err = errors.Join(fmt.Errorf("the location holds no record of ledger %s", options.Genesis.LedgerID), stored.TailDamage)
	}
	if err != nil {
		return nil, err
	}
	verifier, err := stored.Archive.LoadVerifier(ctx, options.Genesis)
	if err == nil {
		if result, err = restoreLocation(ctx, options, stored, verifier); !errors.Is(err, ledger.ErrInvalidCheckpoint) {
			return result, err
		}
	}
	if ledgercopy.IsOutage(err) {
		return nil, err
	}
	rebuilt, rebuildErr := stored.RebuildVerifier(ctx)
	if rebuildErr != nil || verifier != nil && rebuilt.GetMembership().Version <= verifier.GetMembership().Version {
		return nil, errors.Join(err, rebuildErr)
	}
	return restoreLocation(ctx, options, stored, rebuilt)
}

// restoreLocation keeps the last completed backup restorable although an interrupted run has stored handovers that
// replace the signers of its snapshot. That gives nothing to a forger, who could as well delete those handovers.
func restoreLocation(ctx context.Context, options Options, stored *ledgercopy.Listing, verifier *ledger.Verifier) (*Result, error) {
	result, failure := restoreNewestState(ctx, options, stored, verifier, nil)
	completed := stored.CompletedVersion
	if failure == nil || ledgercopy.IsOutage(failure) || completed == 0 || verifier.GetMembership().Version <= completed {
		return result, failure
	}
	// A kept checkpoint rules that deletion out.
	chain := verifier.GetChain(completed + 1)
	if kept, err := openKeptCheckpoint(options.Genesis, options.Checkpoint); err != nil || kept.CheckChain(chain) != nil {
		return nil, failure
	}
	completedVerifier, err := ledger.NewVerifier(options.Genesis, chain...)
	if err == nil {
		result, err = restoreNewestState(ctx, options, stored, verifier, completedVerifier)
	}
	switch {
	case errors.Is(err, ledger.ErrInvalidStateStatement):
		return nil, fmt.Errorf("%w; --to %d restores the last completed backup without that, and loses the records of the interrupted run after it", failure, completed-1)
	case ledgercopy.IsOutage(err):
		return nil, err
	case err != nil:
		return nil, failure
	}
	return result, nil
}

func restoreNewestState(ctx context.Context, options Options, stored *ledgercopy.Listing, verifier, completedVerifier *ledger.Verifier) (result *Result, err error) {
	versions := slices.Clone(stored.SnapshotVersions)
	versions = slices.DeleteFunc(versions, func(version ledger.Version) bool { return options.Version != 0 && version > options.Version })
	created, err := options.CreateLedger(ctx, options.Genesis, func(parent *ParentState, directory string) error {
		parent.buckets, parent.Locations = []objectstore.Bucket{options.Bucket}, []*ledgercopy.Listing{stored}
		parent.sourceLocation = options.Location
		hasUnusableSnapshot := false
		for _, version := range slices.Backward(slices.Concat([]ledger.Version{0}, versions)) {
			if err := stored.ListFrom(ctx, min(version, cmp.Or(parent.Kept.Version, version))); err != nil {
				return err
			} else if err := stored.CheckOneHistory(cmp.Or(options.Version, math.MaxUint64)); err != nil {
				return err
			}
			attempt := &replay{Options: options, source: stored.Archive, stored: stored, parent: parent, directory: GetStateDirectory(directory)}
			attempt.result.SnapshotVersion, attempt.records.Verifier, result = version, verifier, &attempt.result
			attempt.completedVerifier, attempt.hasUnusableSnapshot = completedVerifier, hasUnusableSnapshot
			switch err := attempt.loadState(ctx); {
			case errors.Is(err, errUnusableSnapshot) && ctx.Err() == nil:
				hasUnusableSnapshot = true
				parent.AddWarning("an older snapshot was used, or none: %v", err)
			case errors.Is(err, errSnapshotUnsigned):
				parent.AddWarning("the source has a snapshot of version %d, but its signed records end earlier, as after an interrupted backup: the later writes are lost", version)
			case err != nil && len(parent.Warnings) > 0:
				return fmt.Errorf("%w; before that: %s", err, strings.Join(parent.Warnings, "; "))
			case err != nil:
				return err
			default:
				return attempt.examineLaterSnapshot(ctx, stored.SnapshotVersions)
			}
			if err := errors.Join(parent.Close(), os.RemoveAll(attempt.directory)); err != nil {
				return err
			}
			parent.Writer = statewriter.Writer{}
		}
		return errors.New("no checkpoint in the source covers the genesis record")
	})
	if err != nil {
		return nil, err
	}
	result.NewLedger = created
	return result, nil
}

// replay is one attempt, from the snapshot of result.SnapshotVersion. It reads
// each record once, so the records that it applies are those that it authenticated.
type replay struct {
	Options
	source    *archive.Archive
	stored    *ledgercopy.Listing
	parent    *ParentState
	directory string
	// completedVerifier, unless nil, checks the snapshot's statement with the voters of the last completed backup.
	completedVerifier *ledger.Verifier
	// hasUnusableSnapshot is set if a later snapshot failed for another reason than a lack of records.
	hasUnusableSnapshot bool

	baseSnapshot archive.Snapshot
	records      transfer.Authenticator
	keptVersion  ledger.Version
	keptTree     ledger.Tree
	// discardsTail is set while the frames that no checkpoint covers are only examined.
	discardsTail bool
	// firstUnreadVersion and lastUnreadVersion span the gaps after the restored version, or are 0.
	firstUnreadVersion, lastUnreadVersion ledger.Version
	result                                Result
}

func (r *replay) loadState(ctx context.Context) (err error) {
	r.records.MaxUnsignedBytes = transfer.UnsignedBufferBytes
	r.records.Visit = func(frame []byte) error { return r.visitFrame(ctx, frame) }
	if err := r.readChunks(ctx); err != nil {
		return err
	}
	r.result.SignedVersion, r.result.LastVersion = r.records.SignedVersion, r.records.GetLastVersion()
	r.discardsTail = !r.IncludeUnsigned
	if err := r.records.ReleaseTail(); err != nil {
		return err
	}
	switch signed, last := r.result.SignedVersion, r.result.LastVersion; {
	case r.Version > last:
		return fmt.Errorf("cannot restore version %d: the source ends at version %d", r.Version, last)
	case max(r.Version, r.keptVersion) > signed && !r.IncludeUnsigned:
		return fmt.Errorf("cannot restore version %d: the checkpoints in the source cover version %d; --include-unsigned accepts the later records",
			max(r.Version, r.keptVersion), signed)
	case r.parent.Store == nil:
		return errSnapshotUnsigned
	case r.keptVersion > signed:
		r.parent.AddWarning("versions %d to %d were restored with their checksums, but without a signature", signed+1, r.keptVersion)
	}
	if copied := r.Genesis.GetCopiedParent(); copied != nil && r.result.SnapshotVersion == 0 {
		if !r.ForgetParent {
			return fmt.Errorf("the source has no usable snapshot through version %d, so it lacks the request IDs and transaction IDs of its parent ledger %s, "+
				"whose transactions would be reported as invalid; restore that ledger, or accept this with --forget-parent", r.keptVersion, copied.LedgerID)
		}
		r.parent.AddWarning("without a snapshot, the request IDs and transaction IDs of ledger %s are forgotten", copied.LedgerID)
	}
	if r.completedVerifier != nil {
		if err := r.parent.ApplyPending(); err != nil {
			return err
		}
		if err := r.CheckSigners(r.baseSnapshot, r.Genesis, r.parent.Store.GetPosition().Chain); err != nil {
			return err
		}
	}
	r.parent.Root = r.keptTree.GetRootHash()
	return r.compareKeptCheckpoint(ctx)
}

// compareKeptCheckpoint lets only Version end the restored records before the checkpoint. The source must reach it even then.
func (r *replay) compareKeptCheckpoint(ctx context.Context) error {
	kept, last := r.parent.Kept, r.keptVersion
	if r.Version != 0 {
		last = r.result.LastVersion
	}
	if err := cmp.Or(kept.CheckReached(last), kept.CheckChain(r.records.Verifier.GetChain(math.MaxUint64))); err != nil {
		return err
	}
	return kept.CheckRecords(ctx, &r.stored.Reader, ledger.Checkpoint{Version: r.keptVersion, Root: r.parent.Root})
}

func (r *replay) visitFrame(ctx context.Context, frame []byte) (err error) {
	id, _, err := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
	if err != nil {
		return err
	}
	r.parent.HighestTerm = max(r.parent.HighestTerm, id.Term)
	switch first := max(r.result.SnapshotVersion, ledger.GenesisID.Version); {
	case id.Version < first:
		return nil
	case r.discardsTail || r.Version != 0 && id.Version > r.Version:
		return r.examineDiscarded(frame)
	case id.Version > first:
		err = r.parent.AddFrame(frame)
	case r.result.SnapshotVersion == 0:
		r.parent.Store, err = statewriter.OpenEmptyStore(r.directory, r.Genesis)
	default:
		if r.baseSnapshot, err = r.restoreSnapshot(ctx, frame); err != nil && !ledgercopy.IsOutage(err) {
			err = fmt.Errorf("%w of version %d: %w", errUnusableSnapshot, id.Version, err)
		}
	}
	r.keptVersion, r.keptTree = id.Version, r.records.Tree
	return err
}
