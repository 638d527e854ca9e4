package standby

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// MaxReadyLag is the lag beyond which a node is not ready, and refuses at once a read that needs the cluster's position.
const MaxReadyLag = 5 * time.Second

// Progress is how far a node has come.
type Progress struct {
	store.Position
	// Checkpoint is the newest that the node has verified, and Note its signed form. The store may not have its record yet.
	Checkpoint ledger.Checkpoint
	Note       []byte
	// Handovers lead to the signers of Checkpoint, and to Membership.
	Handovers  []ledger.Handover
	Membership *ledger.Membership
	// CurrentAt is the latest time at which the cluster is known to have had no write that the store lacks, or zero.
	CurrentAt time.Time
	// BarrierTime is a time that no record precedes which the store lacks, or 0.
	BarrierTime ledger.Timestamp
	// Failure is why the last round did not read the cluster, or nil.
	Failure error

	origin    lagOrigin
	isStopped bool
}

// CheckCurrent fails unless the cluster has confirmed the store within MaxReadyLag.
func (p Progress) CheckCurrent() error {
	switch {
	case !p.CurrentAt.IsZero() && time.Since(p.CurrentAt) <= MaxReadyLag:
		return nil
	case p.Failure != nil:
		return fmt.Errorf("%w: this standby cannot read its cluster", cluster.ErrUnavailable)
	}
	return fmt.Errorf("%w: this standby is more than %v behind its cluster", cluster.ErrUnavailable, MaxReadyLag)
}

// progressTracker publishes a Progress to the requests that wait for it.
type progressTracker struct {
	mutex    sync.Mutex
	progress Progress
	// changed is nil, or is closed by the next update.
	changed chan struct{}
}

func (t *progressTracker) updateProgress(update func(*Progress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if update(&t.progress); t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

func (t *progressTracker) getProgress() Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress
}

func (t *progressTracker) recordPosition(genesis *ledger.Genesis, position store.Position, records *transfer.Authenticator) {
	t.updateProgress(func(progress *Progress) {
		progress.advanceOrigin(position.LastID.Version, position.Time)
		progress.Position, progress.Membership = position, records.Verifier.GetMembership()
		for _, note := range [][]byte{position.CheckpointNote, records.SignedNote} {
			if checkpoint, err := genesis.ParseNote(note); err == nil && checkpoint.Version > progress.Checkpoint.Version {
				progress.Checkpoint, progress.Note, progress.Handovers = checkpoint, note, records.Verifier.GetChain(position.LastID.Version+1)
			}
		}
	})
}

func (t *progressTracker) recordCurrent(requestedAt time.Time) {
	t.updateProgress(func(progress *Progress) {
		progress.CurrentAt, progress.origin = requestedAt, lagOrigin{startedAt: requestedAt}
	})
}

// setFailure reports whether err ends a series of successes.
func (t *progressTracker) setFailure(err error) (isFirst bool) {
	t.updateProgress(func(progress *Progress) { isFirst, progress.Failure = err != nil && progress.Failure == nil, err })
	return isFirst
}

func (t *progressTracker) stopWaits() {
	t.updateProgress(func(progress *Progress) { progress.isStopped = true })
}

// waitUntil calls check after each update, until that reports true or fails.
func (t *progressTracker) waitUntil(ctx context.Context, check func(*Progress) (bool, error)) error {
	for {
		t.mutex.Lock()
		isDone, err := check(&t.progress)
		if t.progress.isStopped {
			err = fmt.Errorf("%w: it is stopping or reopening its data directory", cluster.ErrUnavailable)
		}
		if isDone || err != nil {
			t.mutex.Unlock()
			return err
		}
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		changed := t.changed
		t.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: this standby has not received the records", cluster.ErrTimeout)
		}
	}
}

// GetProgress never blocks.
func (f *Follower) GetProgress() Progress {
	return f.progress.getProgress()
}

// IsHeld reports whether a promotion has stopped the node from following.
func (f *Follower) IsHeld() bool {
	return f.isHeld.Load()
}

// GetBaseVersion returns the version of the snapshot from which the store started, or 0.
func (f *Follower) GetBaseVersion() ledger.Version {
	return f.baseVersion
}

// WaitUntilCurrent returns once the store holds every write that committed before the call. It costs the cluster nothing, since each round asks anyway.
func (f *Follower) WaitUntilCurrent(ctx context.Context) error {
	startTime := time.Now()
	return f.progress.waitUntil(ctx, func(progress *Progress) (bool, error) {
		return !progress.CurrentAt.Before(startTime), progress.CheckCurrent()
	})
}

// RequestTimeBarrier has the cluster commit a time barrier, and raises Progress.BarrierTime once the store has every record before that.
func (f *Follower) RequestTimeBarrier(ctx context.Context) error {
	var position succession.Position
	content, err := f.lastSource.Load().ReadPage(ctx, positionPath+"?barrier=true")
	if err == nil {
		err = json.Unmarshal(content, &position)
	}
	if err != nil || position.Time == 0 {
		return fmt.Errorf("%w: the time is later than this standby's newest record, and its cluster did not confirm that it has passed, as a node of release 0.3.0 cannot", cluster.ErrUnavailable)
	}
	if err := f.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	f.progress.updateProgress(func(progress *Progress) { progress.BarrierTime = max(progress.BarrierTime, position.Time) })
	return nil
}

// WaitUntilDecided returns once the store and the chunks have id, or know it to be invalid.
func (f *Follower) WaitUntilDecided(ctx context.Context, id ledger.TransactionID) error {
	return f.progress.waitUntil(ctx, func(progress *Progress) (bool, error) {
		last := progress.LastID
		if last.Version < f.genesis.GetID().Version {
			// An ancestor's store would misjudge the IDs of its successors.
			return false, fmt.Errorf("%w: this standby is replaying the ancestors of its ledger", cluster.ErrUnavailable)
		}
		return last.Version >= id.Version || last.Term > id.Term || id.Term > f.genesis.GetTermLimit(last.Term), nil
	})
}
