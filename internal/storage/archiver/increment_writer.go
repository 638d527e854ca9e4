package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const frameBatchBytes = 256 << 10

// incrementWriter bounds the archive's lag: it uploads the records that no
// archived chunk holds, through the newest checkpoint record.
type incrementWriter struct {
	*session
	throttle pacing.Throttle
	// contentBytes caches the uncompressed sizes of the increments of the last chain.
	contentBytes map[archive.Increment]int64
	// cleanedVersion is the archived version at the last deleteSupersededIncrements.
	cleanedVersion ledger.Version
}

func newIncrementWriter(ctx context.Context, s *session) *incrementWriter {
	return &incrementWriter{session: s, throttle: s.options.NewThrottle(ctx, TransferIncrement)}
}

func (w *incrementWriter) archiveNewRecords(ctx context.Context) (hasMore bool, err error) {
	if !w.measureBacklog().isIncrementDue() || !w.isLocationCheckDue() {
		return false, nil
	}
	// The check also lowers the lag by what other nodes have archived.
	end, err := w.checkLocation(ctx)
	if err != nil || !w.measureBacklog().isIncrementDue() || !w.claimUploads() {
		return false, err
	}
	last, err := w.findCheckpointRecord()
	for err == nil && end.getLastVersion() < last {
		if chainBytes, err := w.measureChain(ctx, end.chain); err != nil || chainBytes > archive.GetMaxChainBytes(w.options.Genesis) {
			return false, err
		}
		if w.isLeftToUploader(end.getLastVersion() + 1) {
			break
		}
		err = w.appendIncrement(ctx, &end, last)
	}
	return false, err
}

// isLeftToUploader reports whether the chunk of version next is uploaded about as soon as an increment would be.
func (w *incrementWriter) isLeftToUploader(next ledger.Version) bool {
	name, isReady := w.findSignedChunk(next)
	_, hasSuccessor := w.Chunks.FindSealedChunk(name.LastVersion + 1)
	return isReady && (name.FirstVersion == next || hasSuccessor)
}

// measureChain returns the uncompressed size of chain, which a reader holds in memory.
func (w *incrementWriter) measureChain(ctx context.Context, chain []archive.Increment) (totalBytes int64, _ error) {
	contentBytes := map[archive.Increment]int64{}
	for _, stored := range chain {
		if contentBytes[stored] = w.contentBytes[stored]; contentBytes[stored] == 0 {
			object, err := w.archive.OpenContent(ctx, w.archive.GetIncrementName(stored), stored.SizeBytes)
			if archive.IgnoreDamage(archive.MarkMissingAsDamage(err)) != nil {
				return 0, err
			}
			contentBytes[stored] = object.SizeBytes
		}
		totalBytes += contentBytes[stored]
	}
	w.contentBytes = contentBytes
	return totalBytes, nil
}

// appendIncrement extends end through version last, or through the end of the chunk if that is earlier.
func (w *incrementWriter) appendIncrement(ctx context.Context, end *archiveEnd, last ledger.Version) error {
	added := archive.Increment{FirstVersion: end.getLastVersion() + 1, LastVersion: last}
	if name, isSealed := w.Chunks.FindSealedChunk(added.FirstVersion); isSealed {
		added.LastVersion = min(last, name.LastVersion)
	}
	header, err := w.Chunks.ReadChunkHeader(added.LastVersion)
	// A full chunk is sealed only at its next sync.
	for err == nil && header.GetFirstVersion() > added.FirstVersion {
		if header.GetFirstVersion() > added.LastVersion {
			return errNotCurrent // The chunk was archived and pruned meanwhile.
		}
		added.LastVersion = header.GetFirstVersion() - 1
		header, err = w.Chunks.ReadChunkHeader(added.LastVersion)
	}
	if err != nil {
		return err
	}
	keptCount := len(end.chain)
	if index := slices.IndexFunc(end.chain, func(stored archive.Increment) bool { return stored.FirstVersion >= header.GetFirstVersion() }); index >= 0 {
		if keptCount = index + archive.FindMergeStart(end.chain[index:]); keptCount < len(end.chain) {
			added.FirstVersion = end.chain[keptCount].FirstVersion
		}
	}
	if err := w.writeTrust(ctx, end); err != nil {
		return err
	}
	w.role.recordUpload(added.LastVersion)
	if added.SizeBytes, err = w.uploadIncrement(ctx, added); err != nil {
		return err
	}
	end.chain = append(end.chain[:keptCount], added)
	w.lag.raiseArchivedVersion(added.LastVersion, time.Now())
	for _, stored := range end.increments {
		if stored.FirstVersion >= added.FirstVersion && stored.LastVersion <= added.LastVersion && w.archive.GetIncrementName(stored) != w.archive.GetIncrementName(added) {
			// deleteSupersededIncrements repeats a failed deletion, and reports it.
			_ = w.archive.Bucket.DeleteObject(ctx, w.archive.GetIncrementName(stored))
		}
	}
	return nil
}

func (w *incrementWriter) uploadIncrement(ctx context.Context, added archive.Increment) (storedBytes int64, err error) {
	name := w.archive.GetIncrementName(added)
	redundancy := redundancyCheck{session: w.session, lastVersion: added.LastVersion, getArchivedVersion: w.lag.getArchivedVersion, cause: errNotCurrent}
	throttle, stopCheck := redundancy.wrapThrottle(ctx, w.throttle)
	digest, err := w.archive.CreateContent(ctx, name, added.FirstVersion, func(output io.Writer) (objectstore.Digest, error) {
		return w.copyIncrement(added, io.MultiWriter(throttle, output))
	}, throttle)
	stopCheck()
	if errors.Is(err, objectstore.ErrExists) {
		w.role.isActive.Store(false)
	}
	if errors.Is(err, objectstore.ErrExists) || err == nil {
		err = w.verifyIncrement(ctx, added, digest)
	}
	if err != nil {
		return 0, err
	}
	if storedBytes, err = w.archive.Bucket.GetObjectSize(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
		return 0, errNotCurrent // Its chunk was archived meanwhile.
	}
	return storedBytes, err
}

func (w *incrementWriter) copyIncrement(stored archive.Increment, output io.Writer) (objectstore.Digest, error) {
	digest := objectstore.NewDigestWriter()
	_, err := io.Copy(io.MultiWriter(digest, output), &incrementReader{chunks: w.Chunks, next: stored.FirstVersion, last: stored.LastVersion})
	return digest.GetDigest(), err
}

func (w *incrementWriter) computeDigest(stored archive.Increment) (objectstore.Digest, error) {
	return w.copyIncrement(stored, w.throttle)
}

// verifyIncrement deletes an object that differs, whose records are then uploaded
// again. It fails with errNotCurrent if the object is gone for that or any other reason.
func (w *incrementWriter) verifyIncrement(ctx context.Context, stored archive.Increment, expected objectstore.Digest) error {
	name := w.archive.GetIncrementName(stored)
	err := w.archive.CopyVerifiedContent(ctx, name, expected, io.Discard, w.throttle)
	if !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	if !errors.Is(err, objectstore.ErrNotFound) {
		// An object of another history is evidence.
		if _, checkErr := w.checkLocation(ctx); checkErr != nil {
			return checkErr
		}
		if deleteErr := w.archive.Bucket.DeleteObject(ctx, name); deleteErr != nil {
			return errors.Join(err, deleteErr)
		}
		w.options.Logger.Warn("replacing a damaged increment of the archive", "error", err)
	}
	// A listing may have counted the object. The next one shows what remains, and the lag then makes the writer replace it.
	w.locationMutex.Lock()
	defer w.locationMutex.Unlock()
	w.lag.setArchivedVersion(min(w.lag.getArchivedVersion(), max(stored.FirstVersion-1, w.getSealedVersion())), time.Now())
	return errNotCurrent
}

// deleteSupersededIncrements deletes the increments of the chunks that this node has verified in the archive.
func (w *incrementWriter) deleteSupersededIncrements(ctx context.Context) (hasMore bool, err error) {
	archived := w.getPrunableArchivedVersion()
	if archived <= w.cleanedVersion {
		return false, nil
	}
	increments, err := w.archive.ListIncrements(ctx, 0)
	if err == nil && len(increments) > 0 && increments[0].LastVersion <= archived {
		var end archiveEnd
		end, err = w.checkLocation(ctx)
		archived = min(archived, end.sealedVersion)
	}
	var verified ledger.ChunkName
	var isIntact bool
	for _, stored := range increments {
		if err != nil || stored.LastVersion > archived {
			break
		}
		// The archived version also passes skipped chunks, whose increments may be the last copy.
		mayBeSkipped := stored.FirstVersion <= w.options.AcceptedLossVersion
		if mayBeSkipped && stored.LastVersion > verified.LastVersion {
			verified, isIntact, err = w.verifyChunkAt(ctx, stored.LastVersion)
		}
		if err == nil && (!mayBeSkipped || isIntact && verified.FirstVersion <= stored.FirstVersion) {
			err = w.archive.Bucket.DeleteObject(ctx, w.archive.GetIncrementName(stored))
		}
	}
	if err == nil {
		w.cleanedVersion = archived
	}
	return false, err
}

// verifyChunkAt returns the attested chunk or the gap that holds version, and whether an intact object holds those versions.
func (w *incrementWriter) verifyChunkAt(ctx context.Context, version ledger.Version) (_ ledger.ChunkName, isIntact bool, _ error) {
	verifier, err := w.getVerifier()
	if err != nil {
		return ledger.ChunkName{}, false, err
	}
	attestation, err := w.archive.FindAttestation(ctx, verifier, version)
	if err != nil || attestation == nil {
		return ledger.ChunkName{}, false, err
	}
	if attestation.Name.FirstVersion > version {
		return ledger.ChunkName{FirstVersion: version, LastVersion: attestation.Name.FirstVersion - 1}, false, nil
	}
	err = w.archive.VerifyChunk(objectstore.WithDurableReads(ctx), attestation, w.options.NewThrottle(ctx, TransferPrune))
	return attestation.Name, err == nil, archive.IgnoreDamage(err)
}

// incrementReader produces an increment from the local ledger.
type incrementReader struct {
	chunks         *chunkstore.Store
	next, last     ledger.Version
	buffer, unread []byte
}

func (r *incrementReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.fillBuffer(); err != nil {
			return 0, err
		}
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *incrementReader) fillBuffer() (err error) {
	switch {
	case r.next > r.last:
		return io.EOF
	case r.next < r.chunks.GetFirstLocalVersion() || r.last > r.chunks.GetLastID().Version:
		return fmt.Errorf("%w: versions %d to %d are not local", errNotCurrent, r.next, r.last)
	case r.buffer == nil:
		header, err := r.chunks.ReadChunkHeader(r.next)
		r.buffer = r.chunks.EncodeChunkHeader(&header)
		r.unread = r.buffer
		return err
	}
	r.chunks.PrefetchFrames(r.next, 2*frameBatchBytes)
	if r.buffer, err = r.chunks.ReadFramesInto(r.buffer, r.next, frameBatchBytes); err != nil {
		return err
	}
	for r.unread = r.buffer[:0]; len(r.unread) < len(r.buffer) && r.next <= r.last; r.next++ {
		frameBytes, err := ledger.GetFrameSize(r.buffer[len(r.unread):])
		if err != nil {
			return err
		}
		r.unread = r.buffer[:len(r.unread)+frameBytes]
	}
	return nil
}
