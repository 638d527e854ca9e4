package archiver

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// errNotTrusted fails a verification that would only wait for the archive, or repeat an alarm.
var errNotTrusted = errors.New("it is unreachable, has an alarm or has not been inspected")

// IsImpaired reports whether the archive lacks records, or failed its last inspection.
func (a *Archiver) IsImpaired() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lacksRecordsLocked() || !a.unreachableSince.IsZero()
}

// LacksPrunedChunk reports whether an alarm shows that a chunk which this node has pruned is missing or damaged.
func (a *Archiver) LacksPrunedChunk() bool {
	return len(a.listAlarms(alarmPruned)) > 0
}

// HasInspected reports whether the first inspection of the archive has ended. VerifyVersions fails until then.
func (a *Archiver) HasInspected() bool {
	return a.hasInspected.Load()
}

// VerifyVersions reads the archived chunks that hold versions, and authenticates them against the
// Merkle tree of replica. Damage to a chunk of which replica has no copy raises an alarm.
// It skips the unchanged objects in earlier, which may be nil, and adds those that it reads.
func (a *Archiver) VerifyVersions(ctx context.Context, replica Replica, versions chunkstore.VersionRange, earlier *VerifiedChunks) error {
	isTrusted := a.HasInspected() && !a.IsImpaired()
	if !isTrusted {
		return errNotTrusted
	}
	listed, err := earlier.listObjects(ctx, a.archive, versions)
	if err != nil {
		return fmt.Errorf("list the archived chunks from version %d: %w", versions.First, err)
	}
	reader := &scrubber{session: &session{Archiver: a, Replica: replica}, throttle: a.options.NewThrottle(ctx, TransferPrune)}
	for next := versions.First; next <= versions.Last; {
		verify := func() (ledger.Version, error) {
			return reader.verifyArchivedChunk(objectstore.WithDurableReads(ctx), next, func(ledger.ChunkName) {})
		}
		var last ledger.Version
		if stored, isListed := listed[next]; isListed {
			last, err = earlier.verifyOnce(ctx, stored, verify)
		} else {
			last, err = verify()
		}
		if archive.IsContentError(err) && last >= a.getFirstRequiredVersion() && last < replica.Chunks.GetFirstLocalVersion() && !errors.Is(err, errProofDamaged) {
			_ = a.updateAlarm(alarmKey{alarmPruned, last}, err)
		}
		if err != nil {
			return fmt.Errorf("verify the archived version %d: %w", next, err)
		}
		next = last + 1
	}
	return nil
}

// MayReplaceLocalCopies is false for a bucket in which nothing is pruned. No node omits a chunk because of it, but it still proves the chunks that were pruned earlier.
func (a *Archiver) MayReplaceLocalCopies() bool {
	return !a.hasRefusedBucket()
}

// GetAcceptedLossVersion returns the setting accept_loss_through.
func (a *Archiver) GetAcceptedLossVersion() ledger.Version {
	return a.options.AcceptedLossVersion
}

// GetRetainedChunkCount returns the number of sealed chunks that the node should keep now.
func (a *Archiver) GetRetainedChunkCount() int {
	if a.options.RetentionBytes == 0 || a.options.IsDiskLow != nil && a.options.IsDiskLow() {
		return 0
	}
	return int((a.options.RetentionBytes-1)/a.options.Genesis.ChunkSizeBytes + 1)
}

// RestartAttestations precedes a deferred copy, whose chunks the attester would otherwise have passed.
func (a *Archiver) RestartAttestations() {
	a.updateProgress(func(p *progress) { p.ArchivedVersion = 0 })
}

// isCopyingChunks is false for a closed replica, whose disk is full. What that prunes is deferred again.
func (s *session) isCopyingChunks() bool {
	return s.Chunks.IsIncomplete() && s.WaitUntilCurrent != nil
}
