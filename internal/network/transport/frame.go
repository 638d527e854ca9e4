package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A stream carries frames from the dialer, with little-endian integers:
//
//	length   uint32   size of message
//	checksum uint32   CRC-32C of length and message
//	message  [length]byte
//
// and acknowledgements to the dialer:
//
//	received uint64   bytes of frames read from the connection so far
const (
	frameLengthBytes     = 4
	frameHeaderBytes     = frameLengthBytes + 4
	acknowledgementBytes = 8
)

var (
	errCorruptFrame = errors.New("corrupt frame")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// splitMessage is the concatenation of its parts.
type splitMessage struct {
	head, tail []byte
}

func (m splitMessage) getSizeBytes() int {
	return len(m.head) + len(m.tail)
}

func appendFrameHeader(buffer []byte, message splitMessage) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(message.getSizeBytes()))
	checksum := crc32.Checksum(buffer[len(buffer)-frameLengthBytes:], castagnoliTable)
	checksum = crc32.Update(crc32.Update(checksum, castagnoliTable, message.head), castagnoliTable, message.tail)
	return binary.LittleEndian.AppendUint32(buffer, checksum)
}

// readFrame returns the next message. Its only allocation is the message.
func readFrame(reader *bufio.Reader, maxMessageBytes int) ([]byte, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header)
	if int64(length) > int64(maxMessageBytes) {
		return nil, fmt.Errorf("%w: length=%d exceeds the limit of %d bytes", errCorruptFrame, length, maxMessageBytes)
	}
	lengthChecksum := crc32.Checksum(header[:frameLengthBytes], castagnoliTable)
	expected := binary.LittleEndian.Uint32(header[frameLengthBytes:])
	if _, err := reader.Discard(frameHeaderBytes); err != nil {
		return nil, err
	}

	message := make([]byte, length)
	if _, err := io.ReadFull(reader, message); err != nil {
		return nil, err
	}
	if actual := crc32.Update(lengthChecksum, castagnoliTable, message); actual != expected {
		return nil, fmt.Errorf("%w: length=%d checksum=%08x, expected %08x", errCorruptFrame, length, actual, expected)
	}
	return message, nil
}

func writeAcknowledgement(writer io.Writer, receivedBytes uint64) error {
	_, err := writer.Write(binary.LittleEndian.AppendUint64(nil, receivedBytes))
	return err
}

func readAcknowledgement(reader io.Reader) (receivedBytes uint64, err error) {
	var buffer [acknowledgementBytes]byte
	_, err = io.ReadFull(reader, buffer[:])
	return binary.LittleEndian.Uint64(buffer[:]), err
}
