package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// ParentDirectoryName holds, in the output of a recovery, the parent's ledger through the last kept record.
const ParentDirectoryName = "parent"

// errLocationEmpty describes both a new location and an unmounted one.
var errLocationEmpty = errors.New("holds no object")

// Options configures Run.
type Options struct {
	restore.Target
	// Genesis is the trust.json of the cluster that lost its majority.
	Genesis *ledger.Genesis
	// Directories are the data directories of stopped nodes, or copies of them.
	Directories []string
	// AcceptLoss keeps the records before damage that hides later ones.
	AcceptLoss bool
	// AcceptUnmarkedLog takes a log without an end marker for whole. AcceptLoss implies it.
	AcceptUnmarkedLog bool
	// IncludeUnsigned allows the records of a location that no checkpoint covers and no survivor has.
	IncludeUnsigned bool
	// AcceptEmptyArchive confirms that the new cluster's archive is new if it has no object of the ledger.
	AcceptEmptyArchive bool
	// PreferredDirectory is the one of Directories whose log is kept if the logs conflict, or is empty.
	PreferredDirectory string
}

// Result describes a recovery.
type Result struct {
	*restore.NewLedger
	Survivors []*Survivor `json:"survivors"`
	// SourceID is the survivor whose log was kept.
	SourceID ledger.NodeID `json:"source_node_id"`
	// Base describes the state from which the records were replayed.
	Base string `json:"replayed_from"`
	// CommittedID is the last record that any survivor knew to be committed. The later ones are kept too.
	CommittedID ledger.TransactionID `json:"committed_transaction_id"`
	// MissingIDs are the voters without an intact directory.
	MissingIDs []ledger.NodeID `json:"missing_node_ids"`
	// MayLoseWrites is set if the missing voters are a majority, a survivor's log conflicts, or a log may have lost its end.
	MayLoseWrites bool `json:"may_lose_writes"`
}

type recovery struct {
	Options
	parent *restore.ParentState
	// candidates holds the survivors, the most up-to-date first.
	candidates []*Survivor
	// preferred is the survivor in PreferredDirectory, or nil.
	preferred *Survivor
	// stored lists HistoryBuckets, which also supply the records and snapshots that the survivors lack.
	stored []*ledgercopy.Listing
	copies *ledgercopy.Reader
	// baseSnapshot is the stored snapshot from which the state is being built, or zero.
	baseSnapshot archive.Snapshot
	// signedVersion is that of the newest verified checkpoint, or 0. Its record need not be kept.
	signedVersion ledger.Version
	// includedVersion is that of the last record that IncludeUnsigned has kept, or 0.
	includedVersion ledger.Version
	// maxLoggedVersion is 0 until a checkpoint contradicts the records that were merged with the uncommitted ones.
	maxLoggedVersion ledger.Version
	// omitsUnconfirmed is set once the locations supply no record after signedVersion.
	omitsUnconfirmed bool
	// isTruncated is set if AcceptLoss took effect.
	isTruncated bool
	result      Result
}

// Run creates a cluster from the most up-to-date log among the survivors,
// through its last entry: an acknowledged write need not be known as committed
// to the follower that holds it.
func Run(ctx context.Context, options Options) (_ *Result, err error) {
	r := &recovery{Options: options}
	r.result.NewLedger, err = options.CreateLedger(ctx, options.Genesis, func(parent *restore.ParentState, directory string) (err error) {
		r.parent = parent
		defer func() {
			for _, survivor := range r.result.Survivors {
				if survivor.log != nil {
					err = errors.Join(err, survivor.log.Close())
				}
			}
		}()
		if err := r.openSurvivors(ctx); err != nil {
			return err
		}
		if err := r.listSources(ctx); err != nil {
			return err
		}
		if err := r.loadNewestState(ctx, directory); err != nil {
			return err
		}
		parent.Locations = r.stored
		parent.LedgerDirectories = []string{filepath.Join(directory, ParentDirectoryName, datadir.LedgerDirectoryName)}
		for _, survivor := range r.Directories {
			parent.LedgerDirectories = append(parent.LedgerDirectories, filepath.Join(survivor, datadir.LedgerDirectoryName), getDetachedDirectory(survivor))
		}
		return r.assessLoss()
	})
	if err != nil {
		return nil, err
	}
	return &r.result, nil
}

func (r *recovery) openSurvivors(ctx context.Context) error {
	for _, source := range r.Directories {
		survivor, err := openSurvivor(ctx, source, r.Genesis)
		if r.result.Survivors = append(r.result.Survivors, survivor); err != nil {
			return fmt.Errorf("survivor %s: %w", source, err)
		}
		r.parent.HighestTerm = max(r.parent.HighestTerm, survivor.log.Term)
		r.result.CommittedID = selectLaterID(r.result.CommittedID, survivor.CommittedID)
	}
	return nil
}

// listSources orders the survivors, and lists the bucket.
func (r *recovery) listSources(ctx context.Context) (err error) {
	if err := r.orderSurvivors(); err != nil {
		return err
	}
	r.stored = make([]*ledgercopy.Listing, len(r.HistoryBuckets))
	for index := 0; index < len(r.stored) && err == nil; index++ {
		if r.stored[index], err = ledgercopy.List(ctx, r.HistoryBuckets[index], r.Genesis); err == nil && len(r.stored[index].Copies) == 0 {
			err = r.checkLocationWritten(ctx, r.HistoryBuckets[index], fmt.Sprintf("location %d of --history", index+1))
		}
	}
	if err == nil && r.parent.ArchiveBucket != nil {
		return r.listArchive(ctx)
	}
	return err
}

// listArchive adds the new cluster's archive to r.stored. Unless it is new, it may hold records that the survivors lack.
func (r *recovery) listArchive(ctx context.Context) error {
	archiveUse, err := r.describeArchiveUse(ctx)
	if err != nil {
		return err
	}
	stored, err := ledgercopy.List(ctx, r.parent.ArchiveBucket, r.Genesis)
	if err == nil && archiveUse != "" && len(stored.Copies) == 0 {
		err = r.checkLocationWritten(ctx, r.parent.ArchiveBucket, r.parent.ArchiveLocation)
	}
	// The new nodes create the directory of a new archive.
	switch isEmpty := r.parent.IsArchiveAbsent || errors.Is(err, errLocationEmpty); {
	case err == nil:
		r.stored = append(r.stored, stored)
	case r.AcceptLoss || isEmpty && (archiveUse == "" || r.AcceptEmptyArchive):
		r.parent.AddWarning("the new cluster's archive was not searched for records of the old one: %v", err)
	case isEmpty:
		return fmt.Errorf("--archive is %s: %w\nif the location is new, add --accept-empty-archive", archiveUse, err)
	default:
		return fmt.Errorf("search the new cluster's archive for records of the old one, which --accept-loss omits: %w", err)
	}
	return nil
}

// describeArchiveUse returns why the new cluster's archive may be the old one's, or an empty string if r.stored has that archive.
// A different path proves nothing, because a mount point can change, and a survivor can lack its progress file.
func (r *recovery) describeArchiveUse(ctx context.Context) (string, error) {
	for _, directory := range r.Directories {
		isUsed, err := archiver.HasUsedLocation(ledgercopy.RetryingFileSystem{FS: vfs.Default}, directory, r.parent.ArchiveLocation)
		if isUsed {
			return "the archive of " + directory, nil
		} else if ledgercopy.IgnoreNotExist(err) != nil {
			return fmt.Sprintf("possibly the archive of %s, whose %s is damaged (%v)", directory, datadir.ArchiveProgressFileName, err), nil
		}
	}
	for index, location := range r.HistoryLocations {
		if !r.hasSurvivorUsed(location) {
			continue // It may be an outdated copy of the archive.
		}
		if isArchive, err := r.stored[index].Archive.IsWrittenByNodes(ctx); isArchive || err != nil {
			return "", err
		}
	}
	return "possibly the old cluster's archive, since no --history names the location that a survivor used", nil
}

func (r *recovery) hasSurvivorUsed(location string) bool {
	parsed, err := objectstore.ParseLocation(location)
	return err == nil && slices.ContainsFunc(r.Directories, func(directory string) bool {
		return archiver.HasUsedLocationAndEndpoint(ledgercopy.RetryingFileSystem{FS: vfs.Default}, directory, parsed)
	})
}

// checkLocationWritten requires that bucket was written for the ledger or an ancestor. An unmounted directory or a wrong prefix lists nothing.
func (r *recovery) checkLocationWritten(ctx context.Context, bucket objectstore.Bucket, description string) error {
	for ancestor := r.Genesis; ancestor != nil; ancestor = ancestor.GetContinuedGenesis() {
		if objects, err := bucket.ListObjects(ctx, ancestor.LedgerID, "", 1); err != nil || len(objects) > 0 {
			return err
		}
	}
	return fmt.Errorf("%s %w of ledger %s; check its path and its mount, or omit it", description, errLocationEmpty, r.Genesis.LedgerID)
}

// preferCopiesOf sets r.copies, with the chunks of candidates[preferredIndex] first.
func (r *recovery) preferCopiesOf(preferredIndex int) {
	r.copies = &ledgercopy.Reader{Genesis: r.Genesis, Logs: []ledgercopy.FrameFinder{r.findGenesisFrame}, MaxLoggedVersion: r.maxLoggedVersion}
	for index, survivor := range r.candidates {
		r.copies.AddCopies(r.candidates[(preferredIndex+index)%len(r.candidates)].chunks...)
		// A later leader may have replaced the uncommitted entries of any log but the first.
		r.copies.Logs = append(r.copies.Logs, survivor.newFrameFinder(survivor.findLastSharedVersion(r.candidates[0])))
	}
	for _, stored := range r.stored {
		untrusted := slices.Clone(stored.Copies)
		for index := range untrusted {
			untrusted[index].IsUntrusted = true
		}
		r.copies.AddCopies(untrusted...)
	}
	if r.omitsUnconfirmed {
		r.copies.CheckUntrustedFrame = r.rejectUnsignedFrame
	}
	// A chunk may have stayed detached because it differs from the archived one, so it is the last choice.
	for _, survivor := range r.candidates {
		r.copies.AddCopies(survivor.detachedChunks...)
		r.copies.AddCopies(survivor.quarantinedChunks...)
	}
}

// findGenesisFrame supplies the one record that is in no log.
func (r *recovery) findGenesisFrame(version ledger.Version) ([]byte, error) {
	if version != r.Genesis.GetID().Version {
		return nil, nil
	}
	record := r.Genesis.GetRecord()
	return record.AppendFrame(nil), nil
}

// loadConsistentState repeats the merge without the uncommitted records if a checkpoint contradicts it:
// a replaced record of a log may have filled a version that is damaged in a location.
func (r *recovery) loadConsistentState(ctx context.Context, directory string) (*mergedLedger, error) {
	r.maxLoggedVersion = 0
	merged, err := r.loadReadableState(ctx, directory)
	committedVersion := max(r.result.CommittedID.Version, r.Genesis.GetID().Version)
	if !contradictsCheckpoint(err) || len(r.stored) == 0 || r.candidates[0].LastID.Version <= committedVersion {
		return merged, err
	}
	r.maxLoggedVersion = committedVersion
	merged, retryErr := r.loadReadableState(ctx, directory)
	if retryErr == nil && len(merged.gaps) == 0 {
		return nil, err // No damage explains the contradiction, whose checkpoint may be in the omitted log.
	}
	return merged, retryErr
}

// loadReadableState ends before a gap that precedes other records only with AcceptLoss.
func (r *recovery) loadReadableState(ctx context.Context, directory string) (*mergedLedger, error) {
	merged, err := r.loadThrough(ctx, directory, math.MaxUint64)
	if merged == nil || errors.Is(err, errSourcesDiverge) || ledgercopy.IsOutage(err) {
		return nil, err
	}
	for _, gap := range slices.Backward(merged.gaps) {
		switch {
		case err != nil && !r.AcceptLoss:
			return nil, fmt.Errorf("%w\n%s", err, describeRemedies(gap.lastVersion))
		case err != nil:
			if merged, err = r.loadThrough(ctx, directory, gap.lastVersion); merged == nil || ledgercopy.IsOutage(err) {
				return nil, err
			}
			merged.loss = gap.cause
		case gap.lastVersion == merged.lastID.Version:
			merged.loss = gap.cause
		default:
			r.parent.AddWarning("the state is complete, but the old ledger has a gap: %v", gap.cause)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nname another survivor, or the archive or a backup with --history", err)
	}
	return merged, nil
}

// loadNewestState keeps fewer records than the survivors show only with AcceptLoss.
func (r *recovery) loadNewestState(ctx context.Context, directory string) error {
	merged, err := r.loadConfirmedState(ctx, directory)
	if contradictsCheckpoint(err) {
		return fmt.Errorf("%w%s", err, r.describeQuarantinedCopies())
	} else if err != nil {
		return err
	}
	loss := merged.loss
	if expectedID := selectLaterID(r.candidates[0].LastID, r.result.CommittedID); expectedID.IsAfter(merged.lastID) {
		loss = fmt.Errorf("%w; the survivors reached %s", cmp.Or(loss, ledgercopy.NewGapError(merged.lastID.Version+1)), expectedID)
	}
	kept := r.parent.Kept
	if err := cmp.Or(kept.CheckReached(merged.lastID.Version), kept.CheckChain(r.parent.Store.GetPosition().Chain)); err != nil {
		return err
	}
	if err := kept.CheckRecords(ctx, r.copies, merged.getEnd()); err != nil {
		return err
	}
	voterSets, err := r.listVoterSets()
	if err != nil {
		return err
	}
	loss = cmp.Or(loss, restore.CheckFirstTermSigned(r.Genesis, r.signedVersion))
	for _, voterIDs := range voterSets {
		loss = cmp.Or(loss, r.findLogLoss(voterIDs))
	}
	overlaps, err := r.findOverlaps(ctx, merged.lastID.Version)
	if err != nil {
		return err
	}
	for index := range overlaps {
		switch locationLoss := overlaps[index].findLoss(ctx, merged.lastID.Version); {
		case ledgercopy.IsOutage(locationLoss):
			return locationLoss
		case overlaps[index].sharedVersion < merged.lastID.Version:
			loss = errors.Join(loss, locationLoss) // It starts before any other loss.
		default:
			loss = cmp.Or(loss, locationLoss)
		}
	}
	if loss != nil && !r.AcceptLoss {
		return fmt.Errorf("%w\n%s", loss, describeRemedies(merged.lastID.Version))
	} else if loss != nil {
		r.result.MayLoseWrites, r.isTruncated = true, true
		r.parent.AddWarning("the writes after %s are lost, and so are any revocations in the damaged records: %v", merged.lastID, loss)
		for _, overlap := range overlaps {
			if err := r.examineUnsharedRecords(ctx, overlap, directory); err != nil {
				return err
			}
		}
		local := &ledgercopy.Reader{Copies: slices.DeleteFunc(slices.Clone(r.copies.Copies), func(candidate ledgercopy.Chunk) bool { return candidate.IsUntrusted })}
		return r.parent.ExamineDamagedChunks(ctx, local, merged.lastID.Version, merged.lastID.Version+1, math.MaxUint64)
	}
	return r.checkUnmarkedLogs(voterSets)
}

// findTailLoss returns nil unless a run record or a snapshot shows records after version, or damaged increments may hide some.
func findTailLoss(ctx context.Context, stored *ledgercopy.Listing, version ledger.Version) error {
	if reached := slices.Max(append([]ledger.Version{stored.CompletedVersion}, stored.SnapshotVersions...)); reached > version {
		return fmt.Errorf("%w; a backup or a snapshot reached version %d", ledgercopy.NewGapError(version+1), reached)
	}
	if stored.TailDamage == nil {
		return nil
	}
	later, err := stored.Archive.ListIncrementsAsTails(ctx, version)
	if ledgercopy.IsOutage(err) || err == nil && len(later) == 0 {
		return err
	}
	return errors.Join(fmt.Errorf("%w: %w", ledgercopy.ErrRecordsUnreadable, stored.TailDamage), err)
}

func describeRemedies(last ledger.Version) string {
	return fmt.Sprintf("name another survivor, or the archive or a backup with --history; --accept-loss keeps at most the records through version %d", last)
}

// loadThrough returns the merged ledger also if no state leads to its end. A record that
// was altered together with its checksum fails only the signature, so each survivor's copy is tried, and then the logs'.
func (r *recovery) loadThrough(ctx context.Context, directory string, last ledger.Version) (merged *mergedLedger, err error) {
	parentDirectory := filepath.Join(directory, ParentDirectoryName)
	for index := range len(r.candidates) + 1 {
		r.preferCopiesOf(index)
		r.copies.PrefersLogs = index == len(r.candidates)
		if err := os.RemoveAll(parentDirectory); err != nil {
			return nil, err
		}
		previous, previousErr := merged, err
		if merged, err = mergeLedger(ctx, r.copies, filepath.Join(parentDirectory, datadir.LedgerDirectoryName), r.findFirstVersion(), last); err != nil {
			return nil, err
		} else if merged.lastID.IsZero() || r.candidates[0].LastID.IsZero() {
			return nil, fmt.Errorf("no survivor has a readable record of ledger %s", r.Genesis.LedgerID)
		}
		if err = previousErr; previous == nil || merged.root != previous.root || len(merged.gaps) != len(previous.gaps) {
			err = r.loadState(ctx, merged, restore.GetStateDirectory(directory))
		}
		if err == nil || errors.Is(err, errSourcesDiverge) || ledgercopy.IsOutage(err) {
			break
		}
	}
	return merged, err
}

// findFirstVersion returns where the merged ledger starts: no later than that of the best survivor with a record.
func (r *recovery) findFirstVersion() ledger.Version {
	for _, survivor := range r.candidates {
		if len(survivor.batches) > 0 && survivor.batches[0].firstVersion == ledger.GenesisID.Version+1 {
			return ledger.GenesisID.Version
		} else if len(survivor.chunks) > 0 {
			return r.copies.FindLocalStart(survivor.chunks[0].Name.FirstVersion)
		}
	}
	return cmp.Or(r.copies.FindStart(math.MaxUint64), r.Genesis.GetFirstAvailableVersion())
}
