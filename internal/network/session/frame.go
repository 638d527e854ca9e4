// Package session turns the messages to one peer into a byte stream that can outlive its connections.
//
// A Sender keeps the bytes that are unacknowledged, and a Receiver the messages that are incomplete,
// so a new connection continues at the byte where the last one ended. Neither opens a connection.
//
// Invariant: the messages of one stream type that a Receiver returns are a prefix of those that its Sender accepted.
package session

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// The byte stream consists of frames, with little-endian integers:
//
//	descriptor   uint32   the size of payload in bits 0-25, the lane in bits 26-27, and the flags
//	checksum     uint32   CRC-32C of all other fields
//	message size uint32   only with flagMessageSize
//	payload      bytes
//
// A lane carries one message at a time, and the frames of different lanes interleave. A frame without flagMessageSize
// continues its lane's message, or else is a whole message. Release 0.2.0 knows only whole messages in lane 0, without flags.
const (
	descriptorBytes = 4
	minHeaderBytes  = descriptorBytes + 4
	maxHeaderBytes  = minHeaderBytes + 4

	laneShift       = 26
	laneMask        = 3
	payloadSizeMask = 1<<laneShift - 1

	// flagAcknowledge asks for an acknowledgement without delay.
	flagAcknowledge = 1 << 28
	// flagMessageSize starts a message that is fragmented or compressed.
	flagMessageSize = 1 << 29
	// flagCompressed marks a payload that expands to at most maxFragmentBytes.
	flagCompressed = 1 << 30
	flagReserved   = 1 << 31

	// A fragment is a quarter of the window within these bounds, so that a slow link shows progress and other lanes get their turn.
	minFragmentBytes, maxFragmentBytes = 1 << 10, 64 << 10
)

// ErrCorrupt reports a byte stream that no Sender has written. The session cannot continue.
var ErrCorrupt = errors.New("corrupt frame")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type lane uint8

const (
	defaultLane lane = iota
	requestLane
	bulkLane
	laneCount
)

var (
	lanesByPriority   = [laneCount]lane{requestLane, defaultLane, bulkLane}
	lanesByStreamType = [cluster.StreamTypeCount]lane{cluster.RequestStream: requestLane, cluster.BulkStream: bulkLane}
)

// Message is the concatenation of its parts. Messages to several peers can thus share a tail without a copy.
type Message struct {
	Head, Tail []byte
}

// GetSizeBytes returns the size of both parts.
func (m Message) GetSizeBytes() int {
	return len(m.Head) + len(m.Tail)
}

// splitAt returns the bytes before offset, and the others.
func (m Message) splitAt(offset int) (before, after Message) {
	if offset <= len(m.Head) {
		return Message{Head: m.Head[:offset]}, Message{m.Head[offset:], m.Tail}
	}
	offset -= len(m.Head)
	return Message{m.Head, m.Tail[:offset]}, Message{Tail: m.Tail[offset:]}
}

// frame is one frame of a Sender.
type frame struct {
	// descriptor lacks the size of payload.
	descriptor, messageBytes uint32
	payload                  Message
	// endOffset is the frame's end in the byte stream. meteredBytes is the share of the linkmeter.Meter's count that ends at meteredEndOffset.
	endOffset, meteredEndOffset uint64
	sizeBytes, meteredBytes     int
}

func getHeaderBytes(descriptor uint32) int {
	if descriptor&flagMessageSize != 0 {
		return maxHeaderBytes
	}
	return minHeaderBytes
}

// appendHeader computes the checksum, which a retransmission repeats.
func (f *frame) appendHeader(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.descriptor|uint32(f.payload.GetSizeBytes()))
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	if f.descriptor&flagMessageSize != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, f.messageBytes)
	}
	checksum := crc32.Update(crc32.Update(getHeaderChecksum(buffer[start:]), castagnoliTable, f.payload.Head), castagnoliTable, f.payload.Tail)
	binary.LittleEndian.PutUint32(buffer[start+descriptorBytes:], checksum)
	return buffer
}

func getHeaderChecksum(header []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:descriptorBytes], castagnoliTable), castagnoliTable, header[minHeaderBytes:])
}
