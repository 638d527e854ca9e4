package session

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

// Compression costs CPU time and saves bandwidth, which is scarce only between sites. journal/decisions/207 has the figures.
const (
	// A link is worth it if it is distant, or if it is saturated below maxSlowBytesPerSecond.
	maxSlowBytesPerSecond = 30 << 20
	// A smaller fragment has too few repetitions.
	minCompressedBytes = 512
	// A fragment is sent compressed if that saves its size divided by minSavingDivisor. Otherwise the
	// compressor skips further fragments, twice as many after each such failure, up to maxSkippedCount.
	minSavingDivisor = 10
	maxSkippedCount  = 64
	// maxBriefWorkBytes take about 0.2 ms.
	maxBriefWorkBytes = 64 << 10
)

func isWorthCompressing(estimate linkmeter.Estimate) bool {
	return estimate.IsDistant || estimate.IsSaturated && estimate.BytesPerSecond < maxSlowBytesPerSecond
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
	remainingSkipCount, lastSkipCount int
}

func (c *compressor) compressFrames(frames []frame, beforeLongWork func()) {
	workBytes := 0
	for index := range frames {
		next := &frames[index]
		sizeBytes := next.payload.GetSizeBytes()
		// The request lane mixes the secrets of all clients, about which a compressed size would tell an observer.
		if sizeBytes < minCompressedBytes || lane(next.descriptor>>laneShift&laneMask) == requestLane {
			continue
		}
		if c.remainingSkipCount > 0 {
			c.remainingSkipCount--
			continue
		}
		if workBytes += sizeBytes; workBytes > maxBriefWorkBytes {
			beforeLongWork()
		}
		compressed := compressFragment(next.payload, sizeBytes-sizeBytes/minSavingDivisor)
		if compressed == nil {
			c.lastSkipCount = min(2*c.lastSkipCount+1, maxSkippedCount)
			c.remainingSkipCount = c.lastSkipCount
			continue
		}
		c.lastSkipCount, next.payload = 0, Message{Head: compressed}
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
