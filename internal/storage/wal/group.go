package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A group starts at a block boundary and is padded to the next one, where its end marker follows.
//
//	header:  salt, sequence, term, vote, commit, payload length (8 bytes each),
//	         payload CRC-32C, header CRC-32C (4 bytes each); little-endian
//	payload: has-metadata flag, metadata if set, then for each entry its
//	         index, term and length-prefixed protobuf encoding
//
// Every header repeats the hard state, so any readable header yields a term.
// The manifest holds the format version.
const (
	blockBytes       = 4096
	groupHeaderBytes = 56
	checksumBytes    = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

// appendChecksum appends the checksum of data to data.
func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// verifyChecksum reports whether data is a result of appendChecksum.
func verifyChecksum(data []byte) bool {
	end := len(data) - checksumBytes
	return binary.LittleEndian.Uint32(data[end:]) == computeChecksum(data[:end])
}

func alignToBlock(sizeBytes int64) int64 {
	return (sizeBytes + blockBytes - 1) / blockBytes * blockBytes
}

func padToBlock(data []byte) []byte {
	return append(data, make([]byte, int(alignToBlock(int64(len(data))))-len(data))...)
}

// hardState is raftpb.HardState as a value.
type hardState struct {
	term, vote, commit uint64
}

type groupHeader struct {
	salt            uint64
	sequence        Sequence
	hardState       hardState
	payloadBytes    uint64
	payloadChecksum uint32
}

// encodeInto overwrites the first groupHeaderBytes of group.
func (h groupHeader) encodeInto(group []byte) {
	header := group[:0]
	for _, field := range [...]uint64{
		h.salt, uint64(h.sequence), h.hardState.term, h.hardState.vote, h.hardState.commit, h.payloadBytes,
	} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	appendChecksum(binary.LittleEndian.AppendUint32(header, h.payloadChecksum))
}

// decodeGroupHeader returns false if block does not start with a valid header.
func decodeGroupHeader(block []byte) (groupHeader, bool) {
	if len(block) < groupHeaderBytes || !verifyChecksum(block[:groupHeaderBytes]) {
		return groupHeader{}, false
	}
	decoder := codec.NewDecoder(block)
	return groupHeader{
		salt:            decoder.ReadUint64(),
		sequence:        Sequence(decoder.ReadUint64()),
		hardState:       hardState{term: decoder.ReadUint64(), vote: decoder.ReadUint64(), commit: decoder.ReadUint64()},
		payloadBytes:    decoder.ReadUint64(),
		payloadChecksum: binary.LittleEndian.Uint32(decoder.ReadFixed(checksumBytes)),
	}, true
}

// resemblesGroupHeader reports whether block, which has no valid header, retains one of the first two fields of the expected one.
func resemblesGroupHeader(block []byte, salt uint64, sequence Sequence) bool {
	decoder := codec.NewDecoder(block)
	return decoder.ReadUint64() == salt || Sequence(decoder.ReadUint64()) == sequence
}

// groupPayload describes the contents of a group.
type groupPayload struct {
	// metadata is nil if unchanged.
	metadata []byte
	// records have no segment yet, and offsets relative to the group.
	records []entryRecord
}

// encodeGroup overwrites buffer with room for a header, followed by the payload of updates.
func encodeGroup(buffer []byte, updates []Update) ([]byte, groupPayload, error) {
	var payload groupPayload
	for _, update := range updates {
		if update.Metadata != nil {
			payload.metadata = append([]byte{}, update.Metadata...)
		}
	}
	if len(payload.metadata) > MaxMetadataBytes {
		return nil, payload, fmt.Errorf("metadata has %d bytes, limit is %d", len(payload.metadata), MaxMetadataBytes)
	}
	group := appendMetadata(append(buffer[:0], make([]byte, groupHeaderBytes)...), payload.metadata)
	for _, update := range updates {
		for _, entry := range update.Entries {
			group = codec.AppendUvarint(group, entry.GetIndex())
			group = codec.AppendUvarint(group, entry.GetTerm())
			group = codec.AppendUvarint(group, proto.Size(entry))
			offset := len(group)
			var err error
			if group, err = (proto.MarshalOptions{}).MarshalAppend(group, entry); err != nil {
				return nil, payload, fmt.Errorf("encode entry index=%d: %w", entry.GetIndex(), err)
			}
			record := newEntryRecord(entry.GetIndex(), entry.GetTerm(), offset, group[offset:])
			record.cached = entry
			payload.records = append(payload.records, record)
		}
	}
	return group, payload, nil
}

// decodeGroupPayload parses the bytes after a header. The result does not alias them.
func decodeGroupPayload(encoded []byte) (groupPayload, error) {
	decoder := codec.NewDecoder(encoded)
	payload := groupPayload{metadata: readMetadata(&decoder)}
	for decoder.GetRemainingBytes() > 0 {
		index, term, entry := decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBytes()
		offset := groupHeaderBytes + len(encoded) - decoder.GetRemainingBytes() - len(entry)
		payload.records = append(payload.records, newEntryRecord(index, term, offset, entry))
	}
	return payload, decoder.Finish()
}

func appendMetadata(buffer, metadata []byte) []byte {
	buffer = codec.AppendBool(buffer, metadata != nil)
	if metadata == nil {
		return buffer
	}
	return codec.AppendBytes(buffer, metadata)
}

func readMetadata(decoder *codec.Decoder) []byte {
	if !decoder.ReadBool() {
		return nil
	}
	return append([]byte{}, decoder.ReadBytes()...)
}

// entryRecord locates one entry's protobuf encoding.
type entryRecord struct {
	position  cluster.LogPosition
	segment   *segment
	offset    int64
	sizeBytes int
	// checksum is computed from verified bytes and kept in memory only. It lets
	// a read verify one entry without reading the rest of its group.
	checksum uint32
	// cached is nil once the entry is evicted.
	cached *raftpb.Entry
}

func newEntryRecord(index, term uint64, offset int, encoded []byte) entryRecord {
	return entryRecord{
		position:  cluster.LogPosition{Term: ledger.Term(term), Index: cluster.LogIndex(index)},
		offset:    int64(offset),
		sizeBytes: len(encoded),
		checksum:  computeChecksum(encoded),
	}
}
