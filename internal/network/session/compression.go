package session

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

// Compression costs CPU time on the commit path and saves bandwidth, which is scarce only between sites. journal/decisions/207 and 511 have the figures.
const (
	// A local link is worth it if it is saturated below maxSlowBytesPerSecond.
	maxSlowBytesPerSecond = 30 << 20
	// A smaller fragment has too few repetitions.
	minCompressedBytes = 512
	// A fragment is sent compressed if that saves its size divided by minSavingDivisor, or by largeSavingDivisor. Otherwise
	// the compressor skips further fragments, twice as many after each such failure, up to maxSkippedCount.
	minSavingDivisor, largeSavingDivisor = 10, 4
	maxSkippedCount                      = 64
	// A tail of minSharedBytes gets frames of its own, which adds a header.
	minSharedBytes = 1 << 10
	// maxBriefWorkBytes take about 0.2 ms.
	maxBriefWorkBytes = 64 << 10
)

type compressionMode uint8

const (
	compressNothing compressionMode = iota
	// compressSelectively requires a large saving of a single entry, for which a commit may wait. Entries that share
	// a message have waited, as those of a catch-up do, whose pacing keeps the link from ever counting as saturated.
	compressSelectively
	compressAll
)

func selectCompressionMode(estimate linkmeter.Estimate) compressionMode {
	switch {
	case estimate.MayLackBandwidth, estimate.IsSaturated && estimate.BytesPerSecond < maxSlowBytesPerSecond:
		return compressAll
	case estimate.IsDistant:
		return compressSelectively
	}
	return compressNothing
}

// isSingleEntry reports whether m is one entry with its envelope, or a part of that entry.
func isSingleEntry(m Message) bool {
	return len(m.Head) < minCompressedBytes && len(m.Tail) > 0
}

// alignFragment lowers maxBytes, so that the fragments of an entry are equal for peers with different heads and similar windows.
func alignFragment(m Message, maxBytes int) int {
	switch {
	case !isSingleEntry(m) || len(m.Tail) < minSharedBytes:
		return maxBytes
	case len(m.Head) > 0:
		return len(m.Head)
	case len(m.Tail) <= maxBytes:
		return maxBytes
	}
	return 1 << (bits.Len(uint(maxBytes)) - 1)
}

// encoderState is pooled, since most links never compress and an encoder has large tables.
type encoderState struct {
	encoder       *zstd.Encoder
	input, output []byte
}

// Both constructors fail only for invalid options.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxFragmentBytes))
		return &encoderState{encoder: encoder}
	}}
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxFragmentBytes))
		return decoder
	}}
)

// compressor compresses each fragment by itself, so a repeated frame needs no history.
type compressor struct {
	cache *fragmentCache
	// Each of the two required savings has its own failures.
	anySaving, largeSaving skipBackoff
}

type skipBackoff struct {
	remainingCount, lastCount int
}

func (c *compressor) compressFrames(frames []frame, mode compressionMode, beforeLongWork func()) {
	workBytes := 0
	for index := range frames {
		next := &frames[index]
		sizeBytes := next.payload.GetSizeBytes()
		// The request lane mixes the secrets of all clients, about which a compressed size would tell an observer.
		if sizeBytes < minCompressedBytes || lane(next.descriptor>>laneShift&laneMask) == requestLane {
			continue
		}
		skips, savingDivisor := &c.anySaving, minSavingDivisor
		if mode == compressSelectively && isSingleEntry(next.payload) {
			skips, savingDivisor = &c.largeSaving, largeSavingDivisor
		}
		if skips.remainingCount > 0 {
			skips.remainingCount--
			continue
		}
		if workBytes += sizeBytes; workBytes > maxBriefWorkBytes {
			beforeLongWork()
		}
		var compressed []byte
		if maxBytes := sizeBytes - sizeBytes/minSavingDivisor; len(next.payload.Head) == 0 {
			compressed = c.cache.compressOnce(next.payload.Tail, maxBytes)
		} else {
			compressed = compressFragment(next.payload, maxBytes)
		}
		if compressed == nil || len(compressed) > sizeBytes-sizeBytes/savingDivisor {
			skips.lastCount = min(2*skips.lastCount+1, maxSkippedCount)
			skips.remainingCount = skips.lastCount
			continue
		}
		skips.lastCount, next.payload = 0, Message{Head: compressed}
		if next.descriptor |= flagCompressed; next.messageBytes != 0 {
			next.descriptor |= flagMessageSize
		}
	}
}

// compressFragment returns nil if the result would exceed maxBytes.
func compressFragment(fragment Message, maxBytes int) []byte {
	state := encoders.Get().(*encoderState)
	defer encoders.Put(state)
	state.input = append(append(state.input[:0], fragment.Head...), fragment.Tail...)
	if state.output = state.encoder.EncodeAll(state.input, state.output[:0]); len(state.output) > maxBytes {
		return nil
	}
	return slices.Clone(state.output)
}

// expandFragment writes the fragment to the start of destination, and returns its size.
func expandFragment(destination, compressed []byte) (int, error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	limitBytes := min(len(destination), maxFragmentBytes)
	fragment, err := decoder.DecodeAll(compressed, destination[:0:limitBytes])
	if err == nil && len(fragment) > limitBytes {
		err = zstd.ErrDecoderSizeExceeded
	}
	if err != nil {
		return 0, fmt.Errorf("expand a fragment of at most %d bytes: %w", limitBytes, err)
	}
	// The decoder may have moved the result to a buffer of its own.
	return copy(destination, fragment), nil
}
