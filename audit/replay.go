package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"hubbard.example/ledgerkv/internal/model/rulecheck"
	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// DefaultReplayMemoryBytes is the default size of the sort buffers of Replay.
const DefaultReplayMemoryBytes = 512 << 20

// Entry is a key of the replayed state.
type Entry struct {
	Key           []byte
	Value         []byte
	TransactionID ledger.TransactionID
}

// ReplayOptions configures Replay.
type ReplayOptions struct {
	// From, if above 1, is the first version that must be checked. The replay starts from the newest of Source.Snapshots
	// before it, whose keys it takes on the signature of a majority. It excludes State.
	From ledger.Version
	// To is the version of the state; zero selects the last signed version.
	To ledger.Version
	// TemporaryDirectory needs space for all replayed writes. It defaults to os.TempDir.
	TemporaryDirectory string
	// MemoryBytes is the size of the sort buffers. It defaults to DefaultReplayMemoryBytes.
	MemoryBytes int
	// State, if set, is what an earlier Replay wrote to SaveState. Only the later records are read. The ledger must have
	// the same history through the state's version, and reach its checkpoint unless SignatureOptions has another.
	// The keys are taken on trust, like a kept checkpoint. StateBytes, its size, serves only ReportProgress.
	State      io.Reader
	StateBytes int64
	// SaveState, if set, receives the replayed state. Keep it only after success.
	SaveState io.Writer
	// AcceptsUncheckedRemovals lets Replay succeed instead of failing with ErrRemovalsUnchecked.
	AcceptsUncheckedRemovals bool
	// ReportProgress, if set, is called often, and never concurrently.
	ReportProgress func(ReplayProgress)
}

// ErrRemovalsUnchecked reports that the Source lacks the puts whose times show whether removals by a retention policy were due.
var ErrRemovalsUnchecked = errors.New("the source lacks the records of the removed puts")

// ReplayProgress describes a running Replay, which first reads the records and then merges their writes.
type ReplayProgress struct {
	// Version is the last one that was read.
	Version ledger.Version
	// TotalBytes is 0 until the merge starts.
	MergedBytes, TotalBytes int64
}

// ReplayResult describes the replayed state.
type ReplayResult struct {
	// SavedVersion is that of ReplayOptions.State or of the snapshot, or 0.
	SavedVersion ledger.Version
	LastID       ledger.TransactionID
	KeyCount     uint64
	StateDigest  ledger.StateDigest
	// UncheckedRemovalCount removals by a retention policy concern puts before the base, whose records were pruned or lost. Whether they were due is unknown.
	UncheckedRemovalCount int
}

// Replay calls visit with each entry of the state at a version, in key order. The
// entry is valid only during the call.
//
// It checks each snapshot's digest, and each write's previous version and replaced
// hash against the key's preceding write. Together these imply that the digests
// are those of the real states. It also checks that no transaction violates a ledger.Rule,
// that each removal by a retention policy was due, and that each ledger.Cut states the keys that it removed.
// The writes are checked in key order, so entries
// can be visited before an error is returned.
func (s Source) Replay(ctx context.Context, options ReplayOptions, visit func(*Entry) error) (result ReplayResult, err error) {
	r := &replayer{source: s, options: options, cuts: cutHistory{retentionPoint: retentionPoint{FirstFlaggedVersion: ledger.GenesisID.Version}}}
	if options.SaveState != nil && s.getSignatureOptions().IncludeUnsigned {
		return ReplayResult{}, errors.New("a saved state cannot include unsigned records")
	}
	startsAtSnapshot := options.From > ledger.GenesisID.Version
	if startsAtSnapshot && options.State != nil {
		return ReplayResult{}, errors.New("replay ledger: option From excludes option State")
	}
	var baseKeys *writesort.RunReader
	if options.State != nil {
		if baseKeys, err = r.loadState(); err != nil {
			return ReplayResult{}, err
		}
	}
	runDirectory, err := os.MkdirTemp(options.TemporaryDirectory, "ledgerkv-replay-")
	if err != nil {
		return ReplayResult{}, fmt.Errorf("create temporary directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(runDirectory)) }()
	r.sorter = writesort.NewSorter(runDirectory, cmp.Or(max(options.MemoryBytes, 0), DefaultReplayMemoryBytes))
	if startsAtSnapshot {
		if err := r.loadSnapshot(ctx); err != nil {
			return ReplayResult{}, err
		}
	}
	r.cuts.source = r.source
	if err := r.sortRecords(ctx); err != nil {
		return ReplayResult{}, err
	}
	keyCount, err := r.visitKeys(ctx, baseKeys, visit)
	if err != nil {
		return ReplayResult{}, err
	} else if r.cuts.uncheckedCount > 0 && !options.AcceptsUncheckedRemovals {
		return ReplayResult{}, fmt.Errorf("cannot check whether %d removals by a retention policy were due: %w", r.cuts.uncheckedCount, ErrRemovalsUnchecked)
	}
	return ReplayResult{SavedVersion: r.base.LastID.Version, LastID: r.point.LastID, KeyCount: keyCount, StateDigest: r.point.StateDigest, UncheckedRemovalCount: r.cuts.uncheckedCount}, nil
}

// replayer is the state of one Replay.
type replayer struct {
	source  Source
	options ReplayOptions
	sorter  *writesort.Sorter
	// snapshot is nil unless the replay starts from one.
	snapshot *baseSnapshot
	// base is zero without a saved state or a snapshot. point follows the records that were read.
	base, point      replayPoint
	horizons         horizonList
	cuts             cutHistory
	probes           rulecheck.ProbeSource
	copiedParent     *ledger.Parent
	transactionCount uint64
}

func (r *replayer) loadState() (keys *writesort.RunReader, err error) {
	if r.base, keys, err = openSavedState(r.options.State); err != nil {
		return nil, err
	}
	if to := r.options.To; to != 0 && to < r.base.LastID.Version {
		return nil, fmt.Errorf("cannot replay to version %d: %s has version %d", to, savedStateName, r.base.LastID.Version)
	}
	r.startAt(r.base)
	signatures := r.source.getSignatureOptions()
	if signatures.Checkpoint == nil {
		signatures.Checkpoint = r.base.Checkpoint
	}
	r.source.Signatures = &signatures
	return keys, nil
}

// startAt lets the replay continue from base.
func (r *replayer) startAt(base replayPoint) {
	r.base, r.point, r.probes.HasProbeLikeKey = base, base, base.HasProbeLikeKey
	r.horizons.addChange(horizonChange{version: base.LastID.Version, horizon: base.Horizon})
	r.cuts.startAt(base.retentionPoint, base.LastID.Version)
}

func (r *replayer) reportProgress(progress ReplayProgress) {
	if r.options.ReportProgress != nil {
		r.options.ReportProgress(progress)
	}
}

// locateError attributes cause to the record of version.
func locateError(ctx context.Context, source Source, version ledger.Version, cause error) error {
	failure := &CheckError{Location: Location{File: source.String(), Version: version}, Err: cause}
	err := readRange(ctx, source, Range{From: version, To: version}, func(_ *ledger.Record, location Location) error {
		failure.Location = location
		return nil
	})
	return errors.Join(failure, err)
}
