// Command archivecompression compares the archive's compression with general compressors on one chunk file.
//
// Usage: archivecompression CHUNK_FILE
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/ledger"
)

// design compresses content, and returns the stored size and a function that decompresses to output.
type design func(content []byte) (storedBytes int, decompress func(output *bytes.Buffer))

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func newRowDesign(segmentBytes int, encode func([]byte) []byte, decode func(stored, buffer []byte) ([]byte, error)) design {
	return func(content []byte) (storedBytes int, _ func(*bytes.Buffer)) {
		var segments [][]byte
		for segment := range slices.Chunk(content, segmentBytes) {
			stored := encode(segment)
			segments, storedBytes = append(segments, stored), storedBytes+len(stored)
		}
		return storedBytes, func(output *bytes.Buffer) {
			buffer := make([]byte, 0, segmentBytes)
			for _, stored := range segments {
				output.Write(requireValue(decode(stored, buffer)))
			}
		}
	}
}

func compressColumns(content []byte) (int, func(*bytes.Buffer)) {
	segments := bytes.NewBuffer(make([]byte, 0, len(content)))
	compressor := chunkzip.NewCompressor(segments)
	requireValue(compressor.Write(content))
	index := requireValue(compressor.FinishIndex(ledger.Hash{}))
	return int(index.GetObjectSize()), func(output *bytes.Buffer) {
		decompressor := chunkzip.NewDecompressor(output)
		requireValue(decompressor.Write(index.EncodeIndex()))
		requireValue(decompressor.Write(segments.Bytes()))
	}
}

// measureMicroseconds returns the shortest of five runs.
func measureMicroseconds(run func()) float64 {
	durations := make([]time.Duration, 5)
	for index := range durations {
		startTime := time.Now()
		run()
		durations[index] = time.Since(startTime)
	}
	return float64(slices.Min(durations).Microseconds())
}

func main() {
	name, _ := ledger.ParseChunkName(filepath.Base(os.Args[len(os.Args)-1]))
	if len(os.Args) != 2 || !name.IsSealed() {
		log.Fatal("usage: archivecompression FIRST-LAST.chunk")
	}
	content, recordCount := requireValue(os.ReadFile(os.Args[1])), float64(name.LastVersion-name.FirstVersion+1)
	fmt.Printf("%.0f bytes per record\n", float64(len(content))/recordCount)
	printResult := func(label string, compress design) {
		var storedBytes int
		var decompress func(*bytes.Buffer)
		var output bytes.Buffer
		compression := measureMicroseconds(func() { storedBytes, decompress = compress(content) })
		decompression := measureMicroseconds(func() { output.Reset(); decompress(&output) })
		if !bytes.Equal(content, output.Bytes()) {
			log.Fatalf("%s: the output differs from the input", label)
		}
		fmt.Printf("%-30s %5.1f%%; per record %4.0f B, %5.2f µs to compress, %5.2f µs to decompress\n",
			label, 100*float64(storedBytes)/float64(len(content)), float64(storedBytes)/recordCount, compression/recordCount, decompression/recordCount)
	}
	printResult("columns", compressColumns)
	printResult("rows, S2, 64 KiB", newRowDesign(64<<10,
		func(segment []byte) []byte { return s2.Encode(nil, segment) }, func(stored, buffer []byte) ([]byte, error) { return s2.Decode(buffer, stored) }))
	decoder := requireValue(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault, zstd.SpeedBetterCompression} {
		encoder := requireValue(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1)))
		for _, segmentBytes := range []int{64 << 10, 1 << 20} {
			printResult(fmt.Sprintf("rows, zstd %s, %d KiB", level, segmentBytes>>10),
				newRowDesign(segmentBytes, func(segment []byte) []byte { return encoder.EncodeAll(segment, nil) }, decoder.DecodeAll))
		}
	}
}
