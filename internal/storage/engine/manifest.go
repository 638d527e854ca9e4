package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/durable"
)

// The manifest is replaced as a whole. It holds its format version, the last allocated number,
// each tier (cursor, incoming run, complete runs), the bottom run, and an XXH64 of all that.
// The first size of the bottom run, which earlier releases write as 0 and ignore, holds layout.tablesHash.
// The format stays that of release 0.2.0, to which a node can go back until the upgrade is finalized.
const (
	// ManifestName is the name of that file in a directory of tables.
	ManifestName          = "MANIFEST"
	manifestFormatVersion = 2
	checksumBytes         = 8
	maxManifestBytes      = 256 << 20
)

func writeManifest(fs vfs.FS, directory string, stored layout, lastNumber uint64) error {
	stored.tablesHash = stored.hashTables()
	return durable.ReplaceFile(fs, fs.PathJoin(directory, ManifestName), encodeManifest(stored, lastNumber))
}

// readManifest returns a layout whose tables are not open.
func readManifest(fs vfs.FS, directory string) (_ layout, lastNumber uint64, err error) {
	path := fs.PathJoin(directory, ManifestName)
	file, err := fs.Open(path)
	if err != nil {
		return layout{}, 0, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxManifestBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return layout{}, 0, err
	}
	stored, lastNumber, err := decodeManifest(content)
	if err != nil {
		return layout{}, 0, fmt.Errorf("read %s: %w", path, ClassifyParseError(err))
	}
	return stored, lastNumber, nil
}

func encodeManifest(stored layout, lastNumber uint64) []byte {
	content := codec.AppendUvarint([]byte{manifestFormatVersion}, lastNumber)
	for _, level := range stored.tiers {
		content = codec.AppendUvarint(appendRun(codec.AppendBytes(content, level.cursor), level.incoming), len(level.runs))
		for _, complete := range level.runs {
			content = appendRun(content, complete)
		}
	}
	return appendChecksum(appendRun(content, run{spans: stored.bottom, size: size{rowBytes: stored.tablesHash}}))
}

func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}

func appendRun(content []byte, stored run) []byte {
	for _, value := range []int64{stored.size.rowBytes, stored.size.rowCount, stored.size.deleteCount, int64(len(stored.spans))} {
		content = codec.AppendUvarint(content, value)
	}
	for _, part := range stored.spans {
		content = codec.AppendBytes(codec.AppendBytes(codec.AppendUvarint(content, part.table.number), part.Start), part.End)
	}
	return content
}

type manifestDecoder struct {
	codec.Decoder
	tables map[uint64]*table
}

func decodeManifest(content []byte) (stored layout, lastNumber uint64, err error) {
	bodyBytes := len(content) - checksumBytes
	if bodyBytes < 1 || xxhash.Sum64(content[:bodyBytes]) != binary.LittleEndian.Uint64(content[bodyBytes:]) {
		return stored, 0, errors.New("checksum mismatch")
	}
	if content[0] != manifestFormatVersion {
		return stored, 0, fmt.Errorf("%w: format version is %d, expected %d", ErrIncompatible, content[0], manifestFormatVersion)
	}
	decoder := manifestDecoder{Decoder: codec.NewDecoder(content[1:bodyBytes]), tables: map[uint64]*table{}}
	lastNumber = decoder.ReadUvarint()
	const minRunBytes = 4
	for index := range stored.tiers {
		level := &stored.tiers[index]
		level.cursor, level.incoming = decoder.ReadBytes(), decoder.readRun()
		for count := decoder.ReadCount(minRunBytes); count > 0; count-- {
			level.runs = append(level.runs, decoder.readRun())
		}
	}
	bottom := decoder.readRun()
	stored.bottom, stored.tablesHash = bottom.spans, bottom.size.rowBytes
	return stored, lastNumber, decoder.Finish()
}

func (d *manifestDecoder) readRun() run {
	const minSpanBytes = 4
	readSize := func() int64 { return int64(min(d.ReadUvarint(), math.MaxInt64)) }
	stored := run{size: size{readSize(), readSize(), readSize()}}
	var previousEnd []byte
	for count := d.ReadCount(minSpanBytes); count > 0; count-- {
		number, keys := d.ReadUvarint(), KeyRange{d.ReadBytes(), d.ReadBytes()}
		if bytes.Compare(previousEnd, keys.Start) > 0 || bytes.Compare(keys.Start, keys.End) >= 0 {
			d.Fail("the keys of table %d are out of order", number)
		}
		if d.tables[number] == nil {
			d.tables[number] = &table{number: number}
		}
		stored.spans, previousEnd = append(stored.spans, span{d.tables[number], keys}), keys.End
	}
	return stored
}
