// Package deletionindex finds the deletes whose tombstones have left the store. It treats each write
// with ledger.Write.IsIndexed as a delete, so it also finds the puts that retention has removed.
//
// The index is a list of immutable runs, each with the deletes of one range of versions.
// The runs are in the archive or, without one, on every node. Their manifest is a system
// key, so the ledger authenticates their root hashes. The commit path reads none of this.
//
// Invariants:
//  1. The bytes of a run depend only on the records of its range, so any node can rebuild it.
//  2. A manifest lists only runs that its writer computed from authenticated records or listed runs.
//  3. The horizon never decreases, and passes a version only after a stored run has covered it.
//  4. A lookup uses only blocks that a committed manifest authenticates, and fails if it lacks one.
package deletionindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"hubbard.example/ledgerkv/internal/base/lru"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// ArchiveDirectory holds the runs under a ledger's prefix in an archive.
	ArchiveDirectory = "deletions"

	maxConcurrentLookups  = 32
	cacheBytes            = 8 << 20
	cachedChildBytes      = 64
	cacheOverheadChildren = 4
)

// Replica is what an Index needs of an open replica.
type Replica interface {
	GetPosition() store.Position
	GetEntry(key []byte) (transaction.Entry, error)
	// CountOldTombstones covers the deletes of cluster version 1, which Position does not count.
	CountOldTombstones(limit uint64) (uint64, error)
	// VisitBodies reads authenticated records that the store has applied.
	VisitBodies(ctx context.Context, first, last ledger.Version, visit func(body []byte) error) error
	// WaitUntilCurrent returns once the store has everything that was committed before the call.
	WaitUntilCurrent(ctx context.Context) error
	SubmitRequest(ctx context.Context, request transaction.Request) transaction.Result
	// CountPrecedingVoters returns the number of live voters that are to extend the index before this node does.
	CountPrecedingVoters() int
	// PrepareLocation fails unless the node may write to its first location.
	PrepareLocation() error
	// RemoveFormerLocation is called once the first location holds every run.
	RemoveFormerLocation() error
}

// Options configure an Index.
type Options struct {
	Replica Replica
	// Locations are read in order. Only the first is written.
	Locations []Location
	// IsShared is set if all nodes have the same first location.
	IsShared bool
	// WaitPath, unless empty, is the file in which the wait for another voter's repair outlasts a restart.
	WaitPath string
	// HistoryStart is the first version that the ledger has ever had.
	HistoryStart ledger.Version
	// AcceptedLossVersion ends the records that the archive need not hold.
	AcceptedLossVersion ledger.Version
	// TombstoneLimit is the number of deletes after which the index is extended.
	TombstoneLimit uint64
	// WaitForBytes paces the scans of the ledger and the merges. WaitForRebuildBytes replaces it while lookups fail for lack of a run.
	WaitForBytes, WaitForRebuildBytes func(ctx context.Context, bytes int) error
	PollInterval                      time.Duration
	Logger                            *slog.Logger
}

// Index is the deletion index of one open replica. It is safe for concurrent use.
type Index struct {
	options               Options
	innerBlocks           *lru.Cache[blockHash, innerBlock]
	lookupSlots, scanSlot *semaphore.Weighted
	// scanLimitBytes is the limit of the last scan. scanSlot guards it.
	scanLimitBytes int

	committed atomic.Pointer[committedManifest]
	// storedRuns holds the runs of current and earlier manifests that the first location had at its last listing.
	storedRuns atomic.Pointer[[]run]
	// isRebuilding is set while the first location does not cover the versions through the horizon.
	isRebuilding atomic.Bool
	// suspects holds the versionRange of each run that is due for a verification.
	suspects sync.Map
	failures failureTracker
}

// committedManifest is zero while the key does not exist.
type committedManifest struct {
	manifest
	id ledger.TransactionID
}

// New returns an Index. It performs no I/O.
func New(options Options) *Index {
	x := &Index{
		options: options, innerBlocks: lru.New[blockHash, innerBlock](cacheBytes),
		lookupSlots: semaphore.NewWeighted(maxConcurrentLookups), scanSlot: semaphore.NewWeighted(1),
	}
	x.committed.Store(&committedManifest{})
	x.storedRuns.Store(&[]run{})
	return x
}

// readManifest returns a manifest whose horizon is at least that of every earlier read of the store.
func (x *Index) readManifest() (*committedManifest, error) {
	if cached := x.committed.Load(); cached.id.Version >= x.options.Replica.GetPosition().Expiry.ManifestVersion {
		return cached, nil
	}
	stored, err := x.options.Replica.GetEntry([]byte(ledger.DeletionIndexKey))
	if err != nil {
		return nil, err
	}
	current := &committedManifest{id: stored.ID}
	if current.manifest, err = decodeManifest(stored.Value); err != nil {
		return nil, err
	}
	x.committed.Store(current)
	return current, nil
}

// FindDelete returns the highest version from first through last that is at or below the
// horizon and deletes key, or 0. In rare cases that version deletes another key instead.
func (x *Index) FindDelete(ctx context.Context, key []byte, first, last ledger.Version) (ledger.Version, error) {
	current, err := x.readManifest()
	if err != nil {
		return 0, err
	}
	needed := versionRange{First: first, Last: min(last, current.Horizon)}
	if needed.First > needed.Last {
		return 0, nil
	}
	if indexed := current.getIndexedVersion(); indexed < needed.Last {
		return 0, fmt.Errorf("%w: it is being rebuilt, and has reached version %d of %d", cluster.ErrIndexUnavailable, indexed, needed.Last)
	}
	switch version, err := x.searchRuns(ctx, current.Runs, hashKey(key), needed); {
	case err != nil && ctx.Err() != nil:
		return 0, fmt.Errorf("%w while reading the deletion index", cluster.ErrTimeout)
	case err != nil:
		return 0, fmt.Errorf("%w: %s", cluster.ErrIndexUnavailable, err.Error())
	case version == 0 && first < current.FirstVersion:
		// The manifest may precede a restore with more records, or the withdrawal of an accepted loss.
		if available := x.getFirstAvailableVersion(); available < current.FirstVersion {
			return 0, fmt.Errorf("%w: it starts at version %d, and has yet to be rebuilt from version %d", cluster.ErrIndexUnavailable, current.FirstVersion, available)
		}
		return 0, fmt.Errorf("%w: the key may have been deleted before version %d, and the ledger lacks those records", cluster.ErrHistoryUnavailable, current.FirstVersion)
	default:
		return version, nil
	}
}

// searchRuns searches adjacent runs in parallel. The failure of a run that is older than the result does not matter.
func (x *Index) searchRuns(ctx context.Context, runs []run, keyHash uint64, needed versionRange) (ledger.Version, error) {
	versions, errs := make([]ledger.Version, len(runs)), make([]error, len(runs))
	var searches sync.WaitGroup
	for index, searched := range runs {
		if searched.overlapsRange(needed) {
			searches.Go(func() { versions[index], errs[index] = x.searchRun(ctx, searched, keyHash, needed) })
		}
	}
	searches.Wait()
	for index, version := range slices.Backward(versions) {
		if version != 0 || errs[index] != nil {
			return version, errs[index]
		}
	}
	return 0, nil
}

func (x *Index) searchRun(ctx context.Context, searched run, keyHash uint64, needed versionRange) (ledger.Version, error) {
	found, err := x.findPredecessor(ctx, searched, entry{keyHash: keyHash, version: needed.Last})
	if errors.Is(err, errDamaged) {
		if inputs := x.findMergeInputs(searched.versionRange, needed.Last); inputs != nil {
			return x.searchRuns(ctx, inputs, keyHash, needed)
		}
	}
	if err != nil || found.keyHash != keyHash || found.version < needed.First {
		return 0, err
	}
	return found.version, nil
}

// findMergeInputs returns smaller stored runs that cover merged through last, or nil.
// A node without an archive reads them until it has repeated the merge.
func (x *Index) findMergeInputs(merged versionRange, last ledger.Version) (inputs []run) {
	for next := merged.First; next <= min(merged.Last, last); {
		var longest run
		for _, stored := range *x.storedRuns.Load() {
			if stored.First == next && longest.Last < stored.Last && stored.Last <= merged.Last && stored.versionRange != merged {
				longest = stored
			}
		}
		if longest.Last == 0 {
			return nil
		}
		inputs, next = append(inputs, longest), longest.Last+1
	}
	return inputs
}
