package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// takeoverBytesPerPoll extends the takeover delay by the time that a slow upload of a chunk takes.
const takeoverBytesPerPoll = 4 << 20

// uploader attests every chunk in order, and uploads those that no other node does.
//
// The live member with the lowest ID uploads. The others wait for its
// attestation, each for a longer time, and one whose wait ends uploads until it
// meets another node's work. Two uploaders waste a transfer and nothing else.
type uploader struct {
	*session
	throttle Throttle

	// waitingSince is when the archive was first seen to lack the next chunk, or zero.
	waitingSince  time.Time
	hasTakenOver  bool
	handoverCount int
	recheckDueAt  time.Time
}

func newUploader(ctx context.Context, s *session) *uploader {
	return &uploader{session: s, throttle: s.options.NewThrottle(ctx, TransferChunk)}
}

func (u *uploader) archiveNextChunk(ctx context.Context) (hasMore bool, err error) {
	defer func() {
		if hasMore || err != nil {
			u.waitingSince = time.Time{}
		}
	}()
	if err := u.recheckAlarms(alarmConflict, &u.recheckDueAt, func(first ledger.Version) error {
		if name, isLocal := u.Chunks.FindSealedChunk(first); isLocal {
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
	if attested == nil && !u.claimUpload() {
		return false, nil
	}
	u.hasTakenOver = attested == nil
	if err := u.updateAlarm(alarmKey{alarmConflict, name.FirstVersion}, u.archiveChunk(ctx, name)); err != nil {
		return false, err
	}
	u.updateProgress(func(p *progress) { p.ArchivedVersion = name.LastVersion })
	return true, nil
}

// claimUpload reports whether this node uploads the next chunk now.
func (u *uploader) claimUpload() bool {
	if u.waitingSince.IsZero() {
		u.waitingSince = time.Now()
	}
	pollsPerRank := takeoverPolls + int(u.options.Genesis.ChunkSizeBytes/takeoverBytesPerPoll)
	return u.hasTakenOver || time.Since(u.waitingSince) >= u.getDelay(u.getRank()*pollsPerRank)
}

// archiveChunk makes sure that the archive holds the chunk and this node's
// attestation. It reads the object whoever uploaded it, because a rebuilt peer does
// not copy what this node counts as archived. The attestation is written even if the object differs.
func (u *uploader) archiveChunk(ctx context.Context, name ledger.ChunkName) error {
	if err := u.prepareArchive(ctx); err != nil {
		return err
	}
	chain := u.GetChain()
	if err := u.archive.WriteHandovers(ctx, chain, u.handoverCount); err != nil {
		return err
	}
	u.handoverCount = len(chain)

	content := newAttestationWriter()
	if err := u.Chunks.CopyVerifiedChunk(name.FirstVersion, content, u.throttle); err != nil {
		return err
	}
	own := content.buildAttestation(name)
	err := u.storeChunk(ctx, own)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if writeErr := u.writeAttestation(ctx, own); writeErr != nil {
		return writeErr
	}
	return err
}

func (u *uploader) storeChunk(ctx context.Context, own *ledger.ChunkAttestation) error {
	file, err := u.Chunks.OpenChunkFile(own.Name.FirstVersion)
	if err != nil {
		return err
	}
	defer file.Close()
	return u.archive.storeChunk(ctx, own.Name, file, getAttestedDigest(own), u.throttle)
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
