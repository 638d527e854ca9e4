package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// takeoverBytesPerPoll extends the takeover delay by the time that a slow upload of a chunk takes.
const takeoverBytesPerPoll = 4 << 20

// uploadPassCount counts the local read of a chunk, its upload and its read-back.
const uploadPassCount = 3

// uploader attests every chunk in order, and uploads those that no other node does.
//
// The live member with the lowest ID uploads. The others wait for its
// attestation, each for a longer time, and one whose wait ends uploads until it
// meets another node's work, or the first member has caught up. Two uploaders waste a transfer and nothing else.
type uploader struct {
	*session
	pacer *pacer
	// attestationThrottle paces the chunks that another member has archived.
	attestationThrottle pacing.Throttle

	// waitingSince is when the archive was first seen to lack the next chunk, or zero.
	waitingSince time.Time
	hasTakenOver bool
	recheckDueAt time.Time
	preparedAt   time.Time
}

func newUploader(ctx context.Context, s *session) *uploader {
	return &uploader{session: s, pacer: s.newPacer(ctx, TransferChunk, s.isUploadUrgent), attestationThrottle: s.options.NewThrottle(ctx, TransferAttestation)}
}

func (u *uploader) archiveNextChunk(ctx context.Context) (hasMore bool, err error) {
	defer func() {
		if hasMore || err != nil && !errors.Is(err, errNotCurrent) {
			u.waitingSince = time.Time{}
		}
		if !hasMore {
			u.preparedAt = time.Time{}
		}
	}()
	if err := u.recheckAlarms(alarmConflict, &u.recheckDueAt, func(first ledger.Version) error {
		if name, isLocal := u.Chunks.FindSealedChunk(first); isLocal {
			if err := u.prepareUpload(ctx); err != nil {
				return errNotCurrent // The inspector reports the cause.
			}
			return u.archiveChunk(ctx, name)
		}
		return nil
	}); err != nil {
		return false, err
	}
	name, isSealed := u.Chunks.FindSealedChunk(max(u.getProgress().ArchivedVersion+1, u.Chunks.GetFirstLocalVersion()))
	if !isSealed || name.LastVersion > u.GetCheckpointVersion() {
		return false, nil
	}
	verifier, err := u.getVerifier()
	if err != nil {
		return false, err
	}
	attested, err := u.archive.findAttestation(ctx, verifier, name.LastVersion)
	if err != nil {
		return false, err
	}
	// An attestation of a later chunk means that the uploader has passed this one.
	if attested == nil && !u.claimUpload(ctx, name) {
		return false, nil
	}
	u.hasTakenOver = attested == nil
	// Small chunks in a row share one check.
	if time.Since(u.preparedAt) > u.options.PollInterval/4 {
		if err := u.prepareUpload(ctx); err != nil {
			return false, err
		}
		u.preparedAt = time.Now()
	}
	u.pacer.setBacklog(uploadPassCount*u.estimateBacklogBytes(name, u.Chunks.GetLastID().Version), u.options.MaxLag/100*urgentLagPercent)
	if err := u.updateAlarm(alarmKey{alarmConflict, name.FirstVersion}, u.attestChunk(ctx, name, attested)); err != nil {
		return false, err
	}
	u.updateProgress(func(p *progress) { p.ArchivedVersion = name.LastVersion })
	return true, nil
}

// claimUpload reports whether this node uploads chunk next now.
func (u *uploader) claimUpload(ctx context.Context, next ledger.ChunkName) bool {
	if u.waitingSince.IsZero() {
		u.waitingSince = time.Now()
	}
	pollsPerRank := takeoverPolls + int(u.options.Genesis.ChunkSizeBytes/takeoverBytesPerPoll)
	rank := u.getRank()
	if rank == 0 || u.hasTakenOver && !u.hasFirstMemberCaughtUp(ctx, next) {
		return true
	}
	u.hasTakenOver = false
	// The first successor keeps the lag bounded. The others wait longer, so that they do not all share a slow link.
	delay := u.options.MaxLag/2 + u.getDelay((rank-1)*pollsPerRank)
	if u.lag.getArchivedVersion() >= next.LastVersion && u.lag.getLag(time.Now()) <= u.options.MaxLag/100*incrementTakeoverPercent {
		delay += u.options.MaxLag // The records are archived, so the first member may be pacing its transfer.
	}
	return time.Since(u.waitingSince) >= delay
}

// hasFirstMemberCaughtUp reports whether next is the only chunk that waits, for this node and for the first live member.
func (u *uploader) hasFirstMemberCaughtUp(ctx context.Context, next ledger.ChunkName) bool {
	members := u.ListLiveMembers()
	if _, hasBacklog := u.Chunks.FindSealedChunk(next.LastVersion + 1); hasBacklog || len(members) == 0 {
		return false
	}
	_, err := u.archive.bucket.GetObjectSize(ctx, u.archive.getAttestationName(attestationKey{next.FirstVersion - 1, members[0]}))
	return err == nil
}

// archiveChunk follows prepareUpload. It makes sure that the archive holds the chunk and this node's attestation, and reads the whole object.
func (u *uploader) archiveChunk(ctx context.Context, name ledger.ChunkName) error {
	return u.attestChunk(ctx, name, nil)
}

// attestChunk is archiveChunk, and relies on the read of the member that signed earlier, unless that is nil.
//
// A conflict with other content is attested, as evidence. An object that declares this content and
// does not hold it is not. A matching index and an attestation therefore show that a member has read the object.
func (u *uploader) attestChunk(ctx context.Context, name ledger.ChunkName, earlier *ledger.ChunkAttestation) error {
	throttle := func(bytes int) error {
		if earlier == nil || u.isAttestationUrgent() {
			return u.pacer.throttleBytes(bytes)
		}
		return u.attestationThrottle.WaitForBytes(bytes)
	}
	var own *ledger.ChunkAttestation
	digest, err := u.archive.createChunk(ctx, name, func(output io.Writer) (objectstore.Digest, error) {
		content := newAttestationWriter()
		err := u.Chunks.CopyVerifiedChunk(name.FirstVersion, io.MultiWriter(content, output), throttle)
		own = content.buildAttestation(name)
		return getAttestedDigest(own), err
	}, throttle)
	if err != nil {
		return err
	}
	u.Chunks.EvictChunk(name.FirstVersion)
	isDeclared, err := u.archive.declaresContent(ctx, name, digest)
	if err != nil {
		return err
	}
	if !isDeclared || earlier == nil || getAttestedDigest(earlier) != digest || !u.isUnattested(ctx, name) {
		err = u.archive.compareChunk(ctx, name, digest, throttle)
	}
	if err != nil && (isDeclared || !errors.Is(err, ErrDamaged)) {
		return err
	}
	return cmp.Or(u.writeAttestation(ctx, own), err)
}

// isAttestationUrgent reports whether this node must reach the chunks that the archive lacks. The lag of a
// busy ledger is often urgent for the first member, and the others would then all read at full speed together.
func (u *uploader) isAttestationUrgent() bool {
	if !u.isUploadUrgent() {
		return false
	}
	rank := u.getRank()
	return rank == 0 || rank == 1 && u.lag.getLag(time.Now()) > u.options.MaxLag || u.needsSpace()
}

// isUnattested is false if this node has attested the chunk before: a restart repeats the chunks with alarms.
func (u *uploader) isUnattested(ctx context.Context, name ledger.ChunkName) bool {
	_, err := u.archive.bucket.GetObjectSize(ctx, u.archive.getAttestationName(attestationKey{name.LastVersion, u.options.Signer.GetNodeID()}))
	return errors.Is(err, objectstore.ErrNotFound)
}

func (u *uploader) writeAttestation(ctx context.Context, own *ledger.ChunkAttestation) error {
	name := u.archive.getAttestationName(attestationKey{own.Name.LastVersion, u.options.Signer.GetNodeID()})
	encoded := u.options.Signer.SignAttestation(own)
	err := objectstore.CreateSmallObject(ctx, u.archive.bucket, name, encoded)
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	expected := objectstore.NewDigestWriter()
	_, _ = expected.Write(encoded)
	if err := u.archive.copyVerifiedObject(ctx, name, expected.GetDigest(), io.Discard); err != nil {
		return fmt.Errorf("compare this node's earlier attestation of chunk %s: %w", own.Name, err)
	}
	return nil
}
