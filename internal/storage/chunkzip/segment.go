package chunkzip

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// The columns of a segment. Its whole frames are split by field, without their lengths and checksums.
const (
	// columnUnparsed holds the bytes before and after the whole frames.
	columnUnparsed = iota
	// columnShape holds what most records repeat: kinds, flags, counts, and the steps of term and version.
	columnShape
	columnNumbers
	// columnRandom holds salts and hashes.
	columnRandom
	columnNames
	columnKeys
	columnValueSizes
	columnValues
	columnCount
)

// segmentEncoder collects the columns of one segment at a time.
type segmentEncoder struct {
	columns  [columnCount][]byte
	encoders [columnCount]columnEncoder
	record   ledger.Record
}

// appendSegment encodes content, in which a frame may start at frameOffset.
func (e *segmentEncoder) appendSegment(output, content []byte, frameOffset int) []byte {
	for index := range e.columns {
		e.columns[index] = e.columns[index][:0]
	}
	e.record.ID, e.record.Time = ledger.TransactionID{}, 0
	unparsed := content[frameOffset:]
	for {
		previousID, previousTime := e.record.ID, e.record.Time
		// DecodeBody accepts only the encoding that AppendFrame produces.
		frame, remainder, err := ledger.CutFrame(unparsed)
		if err != nil || e.record.DecodeBody(frame[ledger.FrameHeaderBytes:]) != nil {
			break
		}
		e.addRecord(previousID, previousTime)
		unparsed = remainder
	}
	e.addBytes(columnUnparsed, content[:frameOffset])
	e.addBytes(columnUnparsed, unparsed)
	totalBytes := 0
	for _, column := range e.columns {
		totalBytes += len(column)
	}
	if totalBytes > SegmentBytes {
		return e.appendSegment(output, content, len(content))
	}
	output = codec.AppendUvarint(output, frameOffset)
	for index, column := range e.columns {
		output = e.encoders[index].appendColumn(output, column)
	}
	return output
}

func (e *segmentEncoder) addNumber(column int, value uint64) {
	e.columns[column] = binary.AppendUvarint(e.columns[column], value)
}

func (e *segmentEncoder) addBytes(column int, value []byte) {
	e.columns[column] = append(e.columns[column], value...)
}

func (e *segmentEncoder) addField(sizeColumn, column int, value []byte) {
	e.addNumber(sizeColumn, uint64(len(value)))
	e.addBytes(column, value)
}

const (
	flagDelete = 1 << iota
	flagReplaces
	flagExpires
)

// flagTimeBound is set in a kind that a time bound follows.
const flagTimeBound = 0x40

func (e *segmentEncoder) addRecord(previousID ledger.TransactionID, previousTime ledger.Timestamp) {
	record := &e.record
	if record.TimeBound == 0 {
		e.addNumber(columnShape, uint64(record.Kind))
	} else {
		e.addNumber(columnShape, uint64(record.Kind)|flagTimeBound)
		e.addNumber(columnShape, uint64(record.TimeBound/ledger.TimeTolerance))
	}
	e.addNumber(columnShape, uint64(record.ID.Term-previousID.Term))
	e.addNumber(columnShape, uint64(record.ID.Version-previousID.Version))
	e.addNumber(columnNumbers, uint64(record.Time-previousTime))
	if record.Kind != ledger.KindTransaction {
		e.addField(columnValueSizes, columnValues, record.Payload)
		return
	}
	e.columns[columnRandom] = binary.LittleEndian.AppendUint64(e.columns[columnRandom], record.Salt)
	e.addField(columnNames, columnNames, record.Principal)
	e.addField(columnNames, columnNames, record.ClientID)
	e.addNumber(columnNumbers, record.RequestNumber)
	e.addNumber(columnShape, uint64(len(record.Writes)))
	for index := range record.Writes {
		write, flags := &record.Writes[index], uint64(flagDelete)
		if !write.Delete {
			flags = 0
			e.addField(columnValueSizes, columnValues, write.Value)
		}
		if write.Replaces {
			flags |= flagReplaces
			e.addBytes(columnRandom, write.ReplacedHash[:])
		}
		if write.Expires {
			flags |= flagExpires
		}
		e.addNumber(columnShape, flags)
		e.addField(columnKeys, columnKeys, write.Key)
		e.addNumber(columnNumbers, uint64(write.PreviousVersion))
	}
}

type segmentDecoder struct {
	buffers columnDecoder
	columns [columnCount]codec.Decoder
	record  ledger.Record
}

var segmentDecoders = sync.Pool{New: func() any { return new(segmentDecoder) }}

// CutSegment decompresses the segment that starts stored into buffer, whose content it
// replaces, and returns the bytes after that segment.
func (x *Index) CutSegment(buffer []byte, segmentIndex int, stored []byte) (content, remainder []byte, err error) {
	storedBytes := x.getStoredSize(segmentIndex)
	if segmentIndex >= len(x.entries) || len(stored) < storedBytes {
		return nil, nil, fmt.Errorf("%w: segment %d is truncated or missing", ErrCorrupt, segmentIndex)
	}
	decoder := segmentDecoders.Get().(*segmentDecoder)
	defer segmentDecoders.Put(decoder)
	if content, err = decoder.decodeSegment(buffer, stored[:storedBytes]); err != nil {
		return nil, nil, fmt.Errorf("%w: segment %d: %s", ErrCorrupt, segmentIndex, err.Error())
	}
	expectedBytes, expectedChecksum := min(SegmentBytes, x.ContentBytes-int64(segmentIndex)*SegmentBytes), x.entries[segmentIndex].checksum
	if checksum := computeChecksum(content); int64(len(content)) != expectedBytes || checksum != expectedChecksum {
		return nil, nil, fmt.Errorf("%w: segment %d has %d bytes with checksum %08x, expected %d with %08x",
			ErrCorrupt, segmentIndex, len(content), checksum, expectedBytes, expectedChecksum)
	}
	return content, stored[storedBytes:], nil
}

func (d *segmentDecoder) decodeSegment(buffer, stored []byte) ([]byte, error) {
	input := codec.NewDecoder(stored)
	frameOffset := input.ReadUvarint()
	d.buffers.usedBytes, d.record.ID, d.record.Time = 0, ledger.TransactionID{}, 0
	for index := range d.columns {
		column, err := d.buffers.readColumn(&input)
		if err != nil {
			return nil, err
		}
		d.columns[index] = codec.NewDecoder(column)
	}
	content := buffer[:0]
	content = append(content, d.columns[columnUnparsed].ReadFixed(int(min(frameOffset, SegmentBytes+1)))...)
	for d.columns[columnShape].GetRemainingBytes() > 0 && len(content) < SegmentBytes {
		d.readRecord()
		content = d.record.AppendFrame(content)
	}
	content = append(content, d.columns[columnUnparsed].ReadRemainder()...)
	for index := range d.columns {
		if err := d.columns[index].Finish(); err != nil {
			return nil, fmt.Errorf("column %d: %w", index, err)
		}
	}
	return content, input.Finish()
}

func (d *segmentDecoder) readValue() []byte {
	return d.columns[columnValues].ReadFixed(int(min(d.columns[columnValueSizes].ReadUvarint(), SegmentBytes+1)))
}

func (d *segmentDecoder) readRecord() {
	record, shape, numbers := &d.record, &d.columns[columnShape], &d.columns[columnNumbers]
	kind := shape.ReadUint8()
	if record.Kind, record.TimeBound = ledger.RecordKind(kind&^flagTimeBound), 0; kind&flagTimeBound != 0 {
		record.TimeBound = time.Duration(shape.ReadUvarint()) * ledger.TimeTolerance
	}
	record.ID.Term += ledger.Term(shape.ReadUvarint())
	record.ID.Version += ledger.Version(shape.ReadUvarint())
	record.Time += ledger.Timestamp(numbers.ReadUvarint())
	if record.Kind != ledger.KindTransaction {
		record.Payload = d.readValue()
		return
	}
	record.Salt = d.columns[columnRandom].ReadUint64()
	record.Principal, record.ClientID = d.columns[columnNames].ReadBytes(), d.columns[columnNames].ReadBytes()
	record.RequestNumber, record.Writes = numbers.ReadUvarint(), record.Writes[:0]
	for range shape.ReadCount(1) {
		flags := shape.ReadUint8()
		write := ledger.Write{
			Key: d.columns[columnKeys].ReadBytes(), PreviousVersion: ledger.Version(numbers.ReadUvarint()),
			Delete: flags&flagDelete != 0, Replaces: flags&flagReplaces != 0, Expires: flags&flagExpires != 0,
		}
		if !write.Delete {
			write.Value = d.readValue()
		}
		if write.Replaces {
			copy(write.ReplacedHash[:], d.columns[columnRandom].ReadFixed(len(write.ReplacedHash)))
		}
		record.Writes = append(record.Writes, write)
	}
}
