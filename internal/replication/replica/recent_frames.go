package replica

import (
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/ledger"
)

// maxRecentFrameBytes covers 200 ms at 30,000 transactions a second, and a value of the largest size among them.
const maxRecentFrameBytes = 4 << 20

// recentFrames holds the frames of the last applied batches, so that a reader at the end of the
// ledger neither reads nor authenticates a file. It stops collecting after maxRecentFrameBytes without a read.
type recentFrames struct {
	mutex sync.Mutex
	// batches are consecutive. They alias committed log entries, which are immutable.
	batches   []recentBatch
	sizeBytes int
	// remainingBytes are collected unless another read comes.
	remainingBytes int
}

type recentBatch struct {
	firstVersion ledger.Version
	frames       []byte
	// sizeBytes is that of the whole entry.
	sizeBytes int
}

func (r *recentFrames) addBatch(batch recentBatch) {
	if len(batch.frames) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remainingBytes = max(r.remainingBytes-batch.sizeBytes, 0); r.remainingBytes == 0 {
		r.batches, r.sizeBytes = nil, 0
		return
	}
	r.batches = append(r.batches, batch)
	for r.sizeBytes += batch.sizeBytes; r.sizeBytes > maxRecentFrameBytes; r.batches = r.batches[1:] {
		r.sizeBytes, r.batches[0] = r.sizeBytes-r.batches[0].sizeBytes, recentBatch{}
	}
}

// readFrames returns the whole batches from version first that fit in maxBytes. The first may exceed it, and there may be none.
func (r *recentFrames) readFrames(first ledger.Version, maxBytes int) []byte {
	parts, sizeBytes := make([][]byte, 0, 16), 0
	r.mutex.Lock()
	r.remainingBytes = maxRecentFrameBytes
	if index := slices.IndexFunc(r.batches, func(batch recentBatch) bool { return batch.firstVersion == first }); index >= 0 {
		for _, batch := range r.batches[index:] {
			if sizeBytes > 0 && sizeBytes+len(batch.frames) > maxBytes {
				break
			}
			parts, sizeBytes = append(parts, batch.frames), sizeBytes+len(batch.frames)
		}
	}
	r.mutex.Unlock()
	frames := bufferpool.AcquireBuffer(sizeBytes)
	for _, part := range parts {
		frames = append(frames, part...)
	}
	return frames
}

// ReadConfirmedFrames is that of chunkstore.Store, but may end earlier, or at the end of a batch that exceeds maxBytes. Any goroutine may call it until Close.
func (r *Replica) ReadConfirmedFrames(first ledger.Version, maxBytes int) ([]byte, error) {
	if frames := r.applier.recentFrames.readFrames(first, maxBytes); len(frames) > 0 {
		return frames, nil
	}
	return r.chunks.ReadConfirmedFrames(first, maxBytes)
}
