package chunkzip

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// columnMethod is the first byte of an encoded column.
type columnMethod uint8

const (
	methodStored columnMethod = iota
	methodZstd
	// methodDigits is followed by the two outputs of splitDigits, each with one of the other methods.
	methodDigits
)

const (
	// minCompressedBytes is the size below which a Zstandard frame saves too little for its processor time.
	minCompressedBytes = 96
	// trialInterval is the number of compressible segments for which a column keeps the method that won a trial.
	trialInterval = 64
)

// The constructors fail only for invalid options.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(SegmentBytes), zstd.WithAllLitEntropyCompression(true))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*SegmentBytes), zstd.WithDecodeAllCapLimit(true))
		return decoder
	}}
)

// isCompressible estimates from a sample whether two bytes of content are equal more often than random ones.
func isCompressible(content []byte) bool {
	const maxSampleCount = 1024
	if len(content) < minCompressedBytes {
		return false
	}
	var counts [256]int
	sampleCount, equalPairCount := 0, 0
	for index, step := 0, len(content)/maxSampleCount|1; index < len(content); index += step {
		sampleCount, equalPairCount = sampleCount+1, equalPairCount+counts[content[index]]
		counts[content[index]]++
	}
	randomPairCount := sampleCount * (sampleCount - 1) / 2 / len(counts)
	return 2*equalPairCount > 3*randomPairCount
}

// appendBlock encodes content with methodZstd or methodStored.
func appendBlock(output, content []byte, scratch *[]byte) []byte {
	if isCompressible(content) {
		encoder := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(encoder)
		if *scratch = encoder.EncodeAll(content, (*scratch)[:0]); len(*scratch) < len(content) {
			return codec.AppendBytes(append(output, byte(methodZstd)), *scratch)
		}
	}
	return codec.AppendBytes(append(output, byte(methodStored)), content)
}

// columnEncoder encodes one column of successive segments.
type columnEncoder struct {
	segmentCount              int
	splitsDigits              bool
	template, digits, scratch []byte
}

func (e *columnEncoder) appendColumn(output, content []byte) []byte {
	if !isCompressible(content) {
		return codec.AppendBytes(append(output, byte(methodStored)), content)
	}
	isTrial, start := e.segmentCount%trialInterval == 0, len(output)
	e.segmentCount++
	if isTrial || !e.splitsDigits {
		if output = appendBlock(output, content, &e.scratch); !isTrial {
			return output
		}
	}
	plainEnd := len(output)
	e.template, e.digits = splitDigits(e.template[:0], e.digits[:0], content)
	output = appendBlock(appendBlock(append(output, byte(methodDigits)), e.template, &e.scratch), e.digits, &e.scratch)
	// Splitting expands content that does not compress, which maxStoredSegmentBytes does not allow.
	if !isTrial && len(output)-start > len(content) {
		return appendBlock(output[:start], content, &e.scratch)
	}
	if e.splitsDigits = !isTrial || len(output)-plainEnd < plainEnd-start; e.splitsDigits {
		return slices.Delete(output, start, plainEnd)
	}
	return output[:plainEnd]
}

// columnDecoder holds the buffers for the columns of one segment, which together have at most SegmentBytes.
type columnDecoder struct {
	columns, template, digits [SegmentBytes]byte
	usedBytes                 int
}

// readColumn returns bytes of d or of input.
func (d *columnDecoder) readColumn(input *codec.Decoder) (column []byte, err error) {
	buffer := d.columns[d.usedBytes:d.usedBytes]
	if method := columnMethod(input.ReadUint8()); method == methodDigits {
		column, err = d.readSplitColumn(input, buffer)
	} else {
		column, err = decodeBlock(method, input.ReadBytes(), buffer)
	}
	if err == nil && len(column) > cap(buffer) {
		err = fmt.Errorf("a column has %d bytes, expected at most %d", len(column), cap(buffer))
	}
	d.usedBytes += len(column)
	return column, err
}

func (d *columnDecoder) readSplitColumn(input *codec.Decoder, buffer []byte) ([]byte, error) {
	template, err := decodeBlock(columnMethod(input.ReadUint8()), input.ReadBytes(), d.template[:0])
	if err != nil {
		return nil, err
	}
	digits, err := decodeBlock(columnMethod(input.ReadUint8()), input.ReadBytes(), d.digits[:0])
	if err != nil {
		return nil, err
	}
	return joinDigits(buffer[:cap(buffer)], template, digits)
}

// decodeBlock decompresses at most cap(buffer) bytes.
func decodeBlock(method columnMethod, block, buffer []byte) ([]byte, error) {
	switch method {
	case methodStored:
		return block, nil
	case methodZstd:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		return decoder.DecodeAll(block, buffer)
	default:
		return nil, fmt.Errorf("block method is %d, expected %d or %d", method, methodStored, methodZstd)
	}
}
