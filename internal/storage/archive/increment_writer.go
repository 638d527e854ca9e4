package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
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
	contentBytes map[increment]int64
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
		if chainBytes, err := w.measureChain(ctx, end.chain); err != nil || chainBytes > getMaxChainBytes(w.options.Genesis) {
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
func (w *incrementWriter) measureChain(ctx context.Context, chain []increment) (totalBytes int64, _ error) {
	contentBytes := map[increment]int64{}
	for _, stored := range chain {
		if contentBytes[stored] = w.contentBytes[stored]; contentBytes[stored] == 0 {
			object, err := w.archive.openContent(ctx, w.archive.getIncrementName(stored), stored.sizeBytes)
			if ignoreDamage(markMissingAsDamage(err)) != nil {
				return 0, err
			}
			contentBytes[stored] = object.sizeBytes
		}
		totalBytes += contentBytes[stored]
	}
	w.contentBytes = contentBytes
	return totalBytes, nil
}

// appendIncrement extends end through version last, or through the end of the chunk if that is earlier.
func (w *incrementWriter) appendIncrement(ctx context.Context, end *archiveEnd, last ledger.Version) error {
	added := increment{firstVersion: end.getLastVersion() + 1, lastVersion: last}
	if name, isSealed := w.Chunks.FindSealedChunk(added.firstVersion); isSealed {
		added.lastVersion = min(last, name.LastVersion)
	}
	header, err := w.Chunks.ReadChunkHeader(added.lastVersion)
	// A full chunk is sealed only at its next sync.
	for err == nil && header.GetFirstVersion() > added.firstVersion {
		if header.GetFirstVersion() > added.lastVersion {
			return errNotCurrent // The chunk was archived and pruned meanwhile.
		}
		added.lastVersion = header.GetFirstVersion() - 1
		header, err = w.Chunks.ReadChunkHeader(added.lastVersion)
	}
	if err != nil {
		return err
	}
	keptCount := len(end.chain)
	if index := slices.IndexFunc(end.chain, func(stored increment) bool { return stored.firstVersion >= header.GetFirstVersion() }); index >= 0 {
		if keptCount = index + findMergeStart(end.chain[index:]); keptCount < len(end.chain) {
			added.firstVersion = end.chain[keptCount].firstVersion
		}
	}
	if err := w.writeTrust(ctx, end); err != nil {
		return err
	}
	w.role.recordUpload(added.lastVersion)
	if added.sizeBytes, err = w.uploadIncrement(ctx, added); err != nil {
		return err
	}
	end.chain = append(end.chain[:keptCount], added)
	w.lag.raiseArchivedVersion(added.lastVersion, time.Now())
	for _, stored := range end.increments {
		if stored.firstVersion >= added.firstVersion && stored.lastVersion <= added.lastVersion && w.archive.getIncrementName(stored) != w.archive.getIncrementName(added) {
			// deleteSupersededIncrements repeats a failed deletion, and reports it.
			_ = w.archive.bucket.DeleteObject(ctx, w.archive.getIncrementName(stored))
		}
	}
	return nil
}

func (w *incrementWriter) uploadIncrement(ctx context.Context, added increment) (storedBytes int64, err error) {
	name := w.archive.getIncrementName(added)
	digest, err := w.archive.createContent(ctx, name, added.firstVersion, func(output io.Writer) (objectstore.Digest, error) {
		return w.copyIncrement(added, output)
	}, w.throttle)
	if errors.Is(err, objectstore.ErrExists) {
		w.role.isActive.Store(false)
	}
	if errors.Is(err, objectstore.ErrExists) || err == nil {
		err = w.verifyIncrement(ctx, added, digest)
	}
	if err != nil {
		return 0, err
	}
	if storedBytes, err = w.archive.bucket.GetObjectSize(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
		return 0, errNotCurrent // Its chunk was archived meanwhile.
	}
	return storedBytes, err
}

func (w *incrementWriter) copyIncrement(stored increment, output io.Writer) (objectstore.Digest, error) {
	digest := objectstore.NewDigestWriter()
	_, err := io.Copy(io.MultiWriter(digest, output, w.throttle), &incrementReader{chunks: w.Chunks, next: stored.firstVersion, last: stored.lastVersion})
	return digest.GetDigest(), err
}

func (w *incrementWriter) computeDigest(stored increment) (objectstore.Digest, error) {
	return w.copyIncrement(stored, io.Discard)
}

// verifyIncrement deletes an object that differs, whose records are then uploaded
// again. It fails with errNotCurrent if the object is gone for that or any other reason.
func (w *incrementWriter) verifyIncrement(ctx context.Context, stored increment, expected objectstore.Digest) error {
	name := w.archive.getIncrementName(stored)
	err := w.archive.copyVerifiedContent(ctx, name, expected, io.Discard, w.throttle)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if !errors.Is(err, objectstore.ErrNotFound) {
		// An object of another history is evidence.
		if _, checkErr := w.checkLocation(ctx); checkErr != nil {
			return checkErr
		}
		if deleteErr := w.archive.bucket.DeleteObject(ctx, name); deleteErr != nil {
			return errors.Join(err, deleteErr)
		}
		w.options.Logger.Warn("replacing a damaged increment of the archive", "error", err)
	}
	// A listing may have counted the object. The next one shows what remains, and the lag then makes the writer replace it.
	w.locationMutex.Lock()
	defer w.locationMutex.Unlock()
	w.lag.setArchivedVersion(min(w.lag.getArchivedVersion(), max(stored.firstVersion-1, w.getSealedVersion())), time.Now())
	return errNotCurrent
}

// deleteSupersededIncrements deletes the increments of the chunks that this node has verified in the archive.
func (w *incrementWriter) deleteSupersededIncrements(ctx context.Context) (hasMore bool, err error) {
	archived := w.getPrunableArchivedVersion()
	if archived <= w.cleanedVersion {
		return false, nil
	}
	increments, err := w.archive.listIncrements(ctx, 0)
	if err == nil && len(increments) > 0 && increments[0].lastVersion <= archived {
		var end archiveEnd
		end, err = w.checkLocation(ctx)
		archived = min(archived, end.sealedVersion)
	}
	var verified ledger.ChunkName
	var isIntact bool
	for _, stored := range increments {
		if err != nil || stored.lastVersion > archived {
			break
		}
		// The archived version also passes skipped chunks, whose increments may be the last copy.
		mayBeSkipped := stored.firstVersion <= w.options.AcceptedLossVersion
		if mayBeSkipped && stored.lastVersion > verified.LastVersion {
			verified, isIntact, err = w.verifyChunkAt(ctx, stored.lastVersion)
		}
		if err == nil && (!mayBeSkipped || isIntact && verified.FirstVersion <= stored.firstVersion) {
			err = w.archive.bucket.DeleteObject(ctx, w.archive.getIncrementName(stored))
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
	attestation, err := w.archive.findAttestation(ctx, verifier, version)
	if err != nil || attestation == nil {
		return ledger.ChunkName{}, false, err
	}
	if attestation.Name.FirstVersion > version {
		return ledger.ChunkName{FirstVersion: version, LastVersion: attestation.Name.FirstVersion - 1}, false, nil
	}
	err = w.archive.verifyChunk(objectstore.WithDurableReads(ctx), attestation, w.options.NewThrottle(ctx, TransferPrune))
	return attestation.Name, err == nil, ignoreDamage(err)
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
