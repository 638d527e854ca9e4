package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// attester attests every archived chunk in order, and uploads one that is missing before the end of the archive.
// The lag does not depend on it.
//
// The member that uploaded a chunk, or else the first live member, reads the object back. The others wait for
// that attestation, each for a longer time, and one whose wait ends continues until the first member has caught up.
type attester struct {
	*session
	throttle pacing.Throttle

	// waitingSince is when the next chunk was first seen to lack an attestation, or zero.
	waitingSince time.Time
	hasTakenOver bool
	recheckDueAt time.Time
	preparedAt   time.Time
}

func newAttester(ctx context.Context, s *session) *attester {
	return &attester{session: s, throttle: s.options.NewThrottle(ctx, TransferAttestation)}
}

func (a *attester) attestNextChunk(ctx context.Context) (hasMore bool, err error) {
	defer func() {
		if hasMore || err != nil && !errors.Is(err, errNotCurrent) {
			a.waitingSince = time.Time{}
			a.endWait(ctx, &a.progress.AttestationWait)
		}
		if !hasMore {
			a.preparedAt = time.Time{}
		}
	}()
	if err := a.recheckAlarms(alarmConflict, &a.recheckDueAt, func(first ledger.Version) error {
		if name, isLocal := a.Chunks.FindSealedChunk(first); isLocal {
			if err := a.prepareUpload(ctx); err != nil {
				return errNotCurrent // The inspector reports the cause.
			}
			return a.archiveChunk(ctx, name)
		}
		return nil
	}); err != nil {
		return false, err
	}
	if a.isCopyingChunks() {
		return false, nil // The chunks are attested in order, and earlier ones may still arrive.
	}
	name, isSealed := a.Chunks.FindSealedChunk(max(a.getProgress().ArchivedVersion+1, a.Chunks.GetFirstLocalVersion()))
	if !isSealed || name.LastVersion > a.GetCheckpointVersion() {
		return false, nil
	}
	verifier, err := a.getVerifier()
	if err != nil {
		return false, err
	}
	attested, err := a.archive.FindAttestation(ctx, verifier, name.LastVersion)
	if err != nil {
		return false, err
	}
	// An attestation of a later chunk means that the first reader has passed this one.
	if attested == nil && !a.shouldReadBack(ctx, name) {
		return false, nil
	}
	a.hasTakenOver = attested == nil
	// Small chunks in a row share one check.
	if time.Since(a.preparedAt) > a.options.PollInterval/4 {
		if err := a.prepareUpload(ctx); err != nil {
			return false, err
		}
		a.preparedAt = time.Now()
	}
	if err := a.updateAlarm(alarmKey{alarmConflict, name.FirstVersion}, a.attestChunk(ctx, name, attested)); err != nil {
		return false, err
	}
	a.updateProgress(func(p *progress) { p.ArchivedVersion = name.LastVersion })
	return true, nil
}

// shouldReadBack reports whether this node is now the first to attest chunk next.
func (a *attester) shouldReadBack(ctx context.Context, next ledger.ChunkName) bool {
	if next.LastVersion > a.getSealedVersion() {
		return false
	}
	if a.waitingSince.IsZero() {
		a.waitingSince = a.resumeWait(&a.progress.AttestationWait, next.FirstVersion-1)
	}
	a.hasTakenOver = a.hasTakenOver && a.getRank() > 0 && !a.hasFirstMemberCaughtUp(ctx, next)
	return a.hasTakenOver || a.findUploadedChunk(next) != nil || time.Since(a.waitingSince) >= a.getStandbyDelay(a.getRank())
}

// hasFirstMemberCaughtUp reports whether next is the only chunk that waits, for this node and for the first live member.
func (a *attester) hasFirstMemberCaughtUp(ctx context.Context, next ledger.ChunkName) bool {
	members := cluster.OrderForBulkWork(a.ListLiveMembers(), a.getExemptLeader())
	if _, hasBacklog := a.Chunks.FindSealedChunk(next.LastVersion + 1); hasBacklog || len(members) == 0 {
		return false
	}
	_, err := a.archive.Bucket.GetObjectSize(ctx, a.archive.GetAttestationName(archive.AttestationKey{LastVersion: next.FirstVersion - 1, NodeID: members[0]}))
	return err == nil
}

// archiveChunk follows prepareUpload. It makes sure that the archive holds the chunk and this node's attestation, and reads the whole object.
func (a *attester) archiveChunk(ctx context.Context, name ledger.ChunkName) error {
	return a.attestChunk(ctx, name, nil)
}

// attestChunk is archiveChunk, and relies on the read of the member that signed earlier, unless that is nil.
//
// A conflict with other content is attested, as evidence. An object that declares this content and
// does not hold it is not. A matching index and an attestation therefore show that a member has read the object.
func (a *attester) attestChunk(ctx context.Context, name ledger.ChunkName, earlier *ledger.ChunkAttestation) error {
	own, err := a.storeChunk(ctx, name)
	if err != nil {
		return a.skipLostChunk(name, err)
	}
	digest := archive.GetAttestedDigest(own)
	a.Chunks.EvictChunk(name.FirstVersion)
	isDeclared, err := a.archive.DeclaresContent(ctx, name, digest)
	if err != nil {
		return err
	}
	if !isDeclared || earlier == nil || archive.GetAttestedDigest(earlier) != digest || !a.isUnattested(ctx, name) {
		err = a.archive.CompareChunk(objectstore.WithDurableReads(ctx), name, digest, a.throttle)
	}
	if err != nil && (isDeclared || !errors.Is(err, archive.ErrDamaged)) {
		return err
	}
	return cmp.Or(a.writeAttestation(ctx, own), err)
}

// storeChunk uploads a chunk that has no object, and returns this node's attestation. It reads the local file only if it must.
func (a *attester) storeChunk(ctx context.Context, name ledger.ChunkName) (*ledger.ChunkAttestation, error) {
	if own := cmp.Or(a.findUploadedChunk(name), a.Chunks.FindAttestation(name)); own != nil {
		if _, err := a.archive.FindChunk(ctx, name); !errors.Is(err, objectstore.ErrNotFound) {
			return own, err
		}
	}
	own := new(ledger.ChunkAttestation)
	_, err := a.archive.CreateChunk(ctx, name, a.newChunkSource(name, own, a.throttle), a.throttle)
	return own, err
}

// isUnattested is false if this node has attested the chunk before: a restart repeats the chunks with alarms.
func (a *attester) isUnattested(ctx context.Context, name ledger.ChunkName) bool {
	_, err := a.archive.Bucket.GetObjectSize(ctx, a.archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: a.options.Signer.GetNodeID()}))
	return errors.Is(err, objectstore.ErrNotFound)
}

func (a *attester) writeAttestation(ctx context.Context, own *ledger.ChunkAttestation) error {
	name := a.archive.GetAttestationName(archive.AttestationKey{LastVersion: own.Name.LastVersion, NodeID: a.options.Signer.GetNodeID()})
	encoded := a.options.Signer.SignAttestation(own)
	err := objectstore.CreateSmallObject(ctx, a.archive.Bucket, name, encoded)
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	expected := objectstore.NewDigestWriter()
	_, _ = expected.Write(encoded)
	if err := a.archive.CopyVerifiedObject(ctx, name, expected.GetDigest(), io.Discard); err != nil {
		return fmt.Errorf("compare this node's earlier attestation of chunk %s: %w", own.Name, err)
	}
	return nil
}
