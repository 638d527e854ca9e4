package archiver

import (
	"context"
	"errors"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxConcurrentUploadCount = 4
	// maxUnattestedUploadCount attestations of chunks of the default size take 2 MiB.
	maxUnattestedUploadCount = 256
)

// uploader extends the archive by the sealed chunks after its last one. It verifies, compresses
// and sends several at once, but withholds the last byte of each until its predecessor is stored.
type uploader struct {
	*session
	// pending holds the uploads in progress, in the order of their chunks.
	pending []*chunkUpload
	// end was found at endFoundAt.
	end        archiveEnd
	endFoundAt time.Time
	// waitingSince is when the archive was first seen to lack waitingChunk.
	waitingChunk ledger.ChunkName
	waitingSince time.Time
}

type chunkUpload struct {
	name ledger.ChunkName
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

func (c *chunkUpload) waitUntilDone() error {
	<-c.done
	return c.err
}

func newUploader(s *session) *uploader {
	return &uploader{session: s}
}

// findSignedChunk returns the local sealed chunk that holds version, if a checkpoint covers all of it.
func (s *session) findSignedChunk(version ledger.Version) (ledger.ChunkName, bool) {
	name, isSealed := s.Chunks.FindSealedChunk(version)
	return name, isSealed && name.LastVersion <= s.GetCheckpointVersion()
}

// uploadChunks returns once no upload is in progress.
func (u *uploader) uploadChunks(ctx context.Context) (hasMore bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, upload := range u.pending {
			<-upload.done
		}
		u.pending, u.endFoundAt = nil, time.Time{}
	}()
	for {
		if err := u.startUploads(ctx); err != nil || len(u.pending) == 0 {
			return false, err
		}
		select {
		case <-u.pending[0].done:
			if err := u.pending[0].err; err != nil {
				return false, err
			}
			u.pending = u.pending[1:]
		case <-time.After(u.options.PollInterval / ticksPerPoll):
		}
	}
}

func (u *uploader) findNextChunk() (ledger.ChunkName, bool) {
	last := max(u.getSealedVersion(), u.Chunks.GetFirstLocalVersion()-1)
	if len(u.pending) > 0 {
		last = max(last, u.pending[len(u.pending)-1].name.LastVersion)
	}
	return u.findSignedChunk(last + 1)
}

func (u *uploader) startUploads(ctx context.Context) (err error) {
	maxCount := min(max(int(u.options.UploadMemoryBytes/(archive.MaxUploadPageCount*archive.UploadPageBytes)), 1), maxConcurrentUploadCount)
	for len(u.pending) < maxCount {
		name, isReady := u.findNextChunk()
		if !isReady || !u.isOverdue(name) && !u.isLocationCheckDue() {
			return nil
		}
		// Small chunks in a row share one check.
		if time.Since(u.endFoundAt) > u.options.PollInterval/ticksPerPoll {
			if u.end, err = u.checkLocation(ctx); err != nil {
				return err
			}
			u.endFoundAt = time.Now()
		}
		if name, isReady = u.findNextChunk(); isReady && u.isOverdue(name) {
			u.role.isActive.Store(true)
		}
		if !isReady || !u.claimUploads() {
			return nil
		}
		if err := u.writeTrust(ctx, &u.end); err != nil {
			return err
		}
		u.startUpload(ctx, name)
	}
	return nil
}

// isOverdue covers an uploader that stores increments, so that the archive does not stall, but no chunks.
func (u *uploader) isOverdue(next ledger.ChunkName) bool {
	if next != u.waitingChunk {
		u.waitingChunk, u.waitingSince = next, u.resumeWait(&u.progress.UploadWait, next.FirstVersion-1)
	}
	return time.Since(u.waitingSince) >= u.getStandbyDelay(u.getRank())
}

func (u *uploader) startUpload(ctx context.Context, name ledger.ChunkName) {
	var waitForPredecessor archive.UploadBarrier
	if len(u.pending) > 0 {
		waitForPredecessor = u.pending[len(u.pending)-1].waitUntilDone
	}
	started := &chunkUpload{name: name, done: make(chan struct{})}
	u.pending = append(u.pending, started)
	u.role.recordUpload(name.LastVersion)
	go func() {
		defer close(started.done)
		started.err = u.uploadLocalChunk(ctx, name, waitForPredecessor)
	}()
}

func (s *session) uploadLocalChunk(ctx context.Context, name ledger.ChunkName, waitForPredecessor archive.UploadBarrier) error {
	s.uploadCount.Add(1)
	defer s.uploadCount.Add(-1)
	redundancy := redundancyCheck{session: s, lastVersion: name.LastVersion, getArchivedVersion: s.getSealedVersion, cause: objectstore.ErrExists}
	throttle, stopCheck := redundancy.wrapThrottle(ctx, s.options.NewThrottle(ctx, TransferChunk))
	defer stopCheck()
	own := new(ledger.ChunkAttestation)
	upload := s.archive.NewUpload(name.FirstVersion, s.newChunkSource(name, own, throttle))
	upload.BeforeLastByte = waitForPredecessor
	switch _, err := s.archive.UploadChunk(ctx, name, upload, throttle); {
	case errors.Is(err, objectstore.ErrExists):
		s.role.isActive.Store(false)
	case err != nil:
		if err = s.skipLostChunk(name, err); err == nil && waitForPredecessor != nil {
			err = waitForPredecessor()
		}
		if err != nil {
			return err
		}
		s.skippedVersion.Store(uint64(name.LastVersion))
	default:
		s.uploadedChunks.Put(own.Name, own, 1)
		s.lag.raiseArchivedVersion(name.LastVersion, time.Now())
	}
	s.sealedVersion.Store(uint64(max(s.getSealedVersion(), name.LastVersion)))
	return nil
}

// newChunkSource returns the source of a verified local chunk. Each read stores the chunk's attestation in own.
func (s *session) newChunkSource(name ledger.ChunkName, own *ledger.ChunkAttestation, throttle pacing.Throttle) archive.ContentSource {
	return func(output io.Writer) (objectstore.Digest, error) {
		content := chunkstore.NewAttestationWriter()
		err := s.Chunks.CopyVerifiedChunk(name.FirstVersion, io.MultiWriter(content, output), throttle)
		*own = *content.BuildAttestation(name)
		return archive.GetAttestedDigest(own), err
	}
}

// findUploadedChunk returns the attestation of a chunk that this process has uploaded and not yet attested, or nil.
func (a *Archiver) findUploadedChunk(name ledger.ChunkName) *ledger.ChunkAttestation {
	own, _ := a.uploadedChunks.Get(name)
	return own
}
