package session

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
)

// Receiver is the receiving end of a session. Only GetReceivedBytes is safe for concurrent use.
type Receiver struct {
	source          countingReader
	reader          *bufio.Reader
	maxMessageBytes int

	current  partialFrame
	messages [laneCount]partialMessage
	// compressed holds the payload of a frame with flagCompressed.
	compressed []byte
}

// partialFrame is a frame whose header has been read.
type partialFrame struct {
	isStarted                                    bool
	descriptor, headerChecksum, expectedChecksum uint32
	// unread is the end of payload.
	payload, unread []byte
}

// partialMessage is the message of a lane. Its content is nil between two messages.
type partialMessage struct {
	content     []byte
	filledBytes int
}

// Delivery is what one frame means to the caller.
type Delivery struct {
	// Message is nil unless the frame completes one. The caller owns it.
	Message []byte
	// RequestsAcknowledgement is set if the Sender waits for GetReceivedBytes.
	RequestsAcknowledgement bool
}

type countingReader struct {
	connection io.Reader
	readBytes  atomic.Uint64
}

// Read omits an error that comes with data. The bufio.Reader would keep it for the next connection, and the next Read repeats it.
func (c *countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := c.connection.Read(buffer)
	if byteCount > 0 {
		c.readBytes.Add(uint64(byteCount))
		return byteCount, nil
	}
	return 0, err
}

// NewReceiver returns a Receiver at the start of a session. SetConnection must follow.
func NewReceiver(maxMessageBytes, bufferBytes int) *Receiver {
	r := &Receiver{maxMessageBytes: maxMessageBytes}
	r.reader = bufio.NewReaderSize(&r.source, bufferBytes)
	return r
}

// SetConnection takes a connection that carries the byte stream from GetReceivedBytes on.
func (r *Receiver) SetConnection(connection io.Reader) {
	r.source.connection = connection
}

// GetReceivedBytes returns the offset before which the Sender need not repeat any byte.
func (r *Receiver) GetReceivedBytes() uint64 {
	return r.source.readBytes.Load()
}

// ReadFrame reads to the end of the next frame. After any error but ErrCorrupt, it can continue on another connection.
func (r *Receiver) ReadFrame() (Delivery, error) {
	current := &r.current
	if !current.isStarted {
		if err := r.readHeader(); err != nil {
			return Delivery{}, err
		}
	}
	byteCount, err := io.ReadFull(r.reader, current.unread)
	if current.unread = current.unread[byteCount:]; err != nil {
		return Delivery{}, err
	}
	descriptor, payload := current.descriptor, current.payload
	if actual := crc32.Update(current.headerChecksum, castagnoliTable, payload); actual != current.expectedChecksum {
		return Delivery{}, fmt.Errorf("%w: length=%d checksum=%08x, expected %08x", ErrCorrupt, len(payload), actual, current.expectedChecksum)
	}
	*current = partialFrame{}

	message, fragmentBytes := &r.messages[descriptor>>laneShift&laneMask], len(payload)
	if descriptor&flagCompressed != 0 {
		if fragmentBytes, err = expandFragment(message.content[message.filledBytes:], payload); err != nil {
			return Delivery{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	delivery := Delivery{RequestsAcknowledgement: descriptor&flagAcknowledge != 0}
	if message.filledBytes += fragmentBytes; message.filledBytes == len(message.content) {
		delivery.Message, *message = message.content, partialMessage{}
	}
	return delivery, nil
}

// readHeader consumes nothing unless it succeeds. Its only allocation is a message.
func (r *Receiver) readHeader() error {
	header, err := r.reader.Peek(minHeaderBytes)
	if err != nil {
		return err
	}
	descriptor := binary.LittleEndian.Uint32(header)
	if header, err = r.reader.Peek(getHeaderBytes(descriptor)); err != nil {
		return err
	}
	frameLane, payloadBytes := lane(descriptor>>laneShift&laneMask), int(descriptor&payloadSizeMask)
	hasMessageSize, isCompressed := descriptor&flagMessageSize != 0, descriptor&flagCompressed != 0
	if descriptor&flagReserved != 0 || frameLane >= laneCount || isCompressed && payloadBytes > maxFragmentBytes {
		return fmt.Errorf("%w: descriptor=%08x is invalid", ErrCorrupt, descriptor)
	}
	message := &r.messages[frameLane]
	if message.content == nil {
		messageBytes := int64(payloadBytes)
		if hasMessageSize {
			messageBytes = int64(binary.LittleEndian.Uint32(header[minHeaderBytes:]))
		}
		if messageBytes > int64(r.maxMessageBytes) {
			return fmt.Errorf("%w: length=%d exceeds the limit of %d bytes", ErrCorrupt, messageBytes, r.maxMessageBytes)
		}
		message.content = make([]byte, messageBytes)
	} else if hasMessageSize {
		return fmt.Errorf("%w: a message starts in lane %d after %d of the previous one's %d bytes", ErrCorrupt, frameLane, message.filledBytes, len(message.content))
	}
	payload := message.content[message.filledBytes:]
	if isCompressed {
		if r.compressed == nil {
			r.compressed = make([]byte, maxFragmentBytes)
		}
		payload = r.compressed
	}
	if payloadBytes > len(payload) {
		return fmt.Errorf("%w: length=%d exceeds the %d bytes that its message lacks", ErrCorrupt, payloadBytes, len(payload))
	}
	r.current = partialFrame{
		isStarted: true, descriptor: descriptor, payload: payload[:payloadBytes], unread: payload[:payloadBytes],
		headerChecksum: getHeaderChecksum(header), expectedChecksum: binary.LittleEndian.Uint32(header[descriptorBytes:]),
	}
	_, err = r.reader.Discard(len(header))
	return err
}
