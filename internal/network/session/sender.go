package session

import (
	"bufio"
	"fmt"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/unfair"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

const (
	// QueueEntryOverheadBytes is charged per queued message, so that the byte bound also bounds the number of empty messages.
	QueueEntryOverheadBytes = 64
	// maxBatchBytes is how much a Sender commits to one write. A message of a higher priority waits for no more.
	maxBatchBytes = 256 << 10
	// requestWindowFactor lets the request lane send while the other lanes have filled the window.
	requestWindowFactor = 2
	// maxRecordBytes is the limit of TLS.
	maxRecordBytes = 16 << 10
)

// SharedMeter is the linkmeter.Meter of one peer. Its mutex also guards the Senders that use it.
type SharedMeter struct {
	unfair.Mutex
	linkmeter.Meter
}

// SenderOptions configures a Sender.
type SenderOptions struct {
	// Meter has at most one open Sender for each channel.
	Meter   *SharedMeter
	Channel linkmeter.Channel
	// MaxQueuedBytes bounds the messages that are not sent yet.
	MaxQueuedBytes int
	// IsLegacy selects the framing of release 0.2.0, which has no fragments, no window and no resumption.
	IsLegacy bool
}

// Sender is the sending end of a session. One goroutine at a time may call Resume, PrepareBatch and WriteBatch, and any the other methods.
type Sender struct {
	options SenderOptions

	// options.Meter guards these fields.
	queues               [laneCount]laneQueue
	queuedBytes          int
	isSealed, isClosed   bool
	unacknowledged       []frame
	endOffset            uint64
	acknowledgedOffset   uint64
	lastProgressAt       time.Time
	isWaitingForWindow   bool
	resumedMeteredOffset uint64

	// The writing goroutine owns these. The first skippedBytes of batch have already been received.
	batch                       []frame
	skippedBytes, fragmentBytes int
	header                      [maxHeaderBytes]byte
	isRepeating                 bool
	compressor                  compressor
}

// laneQueue holds the unsent messages of one lane, from firstIndex on.
type laneQueue struct {
	messages   []Message
	firstIndex int
	// isFirstStarted is set once messages[firstIndex] is only the rest of a message.
	isFirstStarted bool
}

func (q *laneQueue) isEmpty() bool {
	return q.firstIndex == len(q.messages)
}

// takeFragment returns a frame with at most maxBytes of the first message, and whether it ends that message.
func (q *laneQueue) takeFragment(maxBytes int) (_ frame, isLast bool) {
	first := &q.messages[q.firstIndex]
	next := frame{payload: *first}
	if !q.isFirstStarted {
		next.messageBytes = uint32(first.GetSizeBytes())
	}
	if first.GetSizeBytes() > maxBytes {
		if next.payload, *first = first.splitAt(maxBytes); !q.isFirstStarted {
			next.descriptor, q.isFirstStarted = flagMessageSize, true
		}
		return next, false
	}
	if q.firstIndex, q.isFirstStarted = q.firstIndex+1, false; 2*q.firstIndex >= len(q.messages) {
		q.messages, q.firstIndex = slices.Delete(q.messages, 0, q.firstIndex), 0
	} else {
		*first = Message{}
	}
	return next, true
}

// NewSender returns a Sender at the start of a session.
func NewSender(options SenderOptions) *Sender {
	options.Meter.Lock()
	defer options.Meter.Unlock()
	options.Meter.SetAcknowledgementsDelayed(options.IsLegacy)
	return &Sender{options: options, compressor: compressor{cache: &sharedFragments}}
}

// Enqueue takes ownership of message. It returns false if the queue is full, or after Seal or Close.
func (s *Sender) Enqueue(streamType cluster.StreamType, message Message) bool {
	meter, chargedBytes := s.options.Meter, message.GetSizeBytes()+QueueEntryOverheadBytes
	meter.Lock()
	defer meter.Unlock()
	if s.isSealed || s.queuedBytes+chargedBytes > s.options.MaxQueuedBytes {
		return false
	}
	queue := &s.queues[lanesByStreamType[streamType]]
	queue.messages = append(queue.messages, message)
	s.queuedBytes += chargedBytes
	meter.RecordQueued(s.options.Channel, message.GetSizeBytes()+minHeaderBytes, time.Now())
	return true
}

// Batch describes the result of PrepareBatch.
type Batch struct {
	// SizeBytes is 0 if there is nothing to write.
	SizeBytes int
	// HasMore is set if PrepareBatch should follow again without an event.
	HasMore bool
	// IsLast is set if the Sender is sealed and has no other message.
	IsLast bool
}

// PrepareBatch chooses the frames for WriteBatch, by priority and within the window. It calls beforeLongWork before it compresses much data.
func (s *Sender) PrepareBatch(beforeLongWork func()) Batch {
	firstIndex := len(s.batch) // Resume has added the earlier frames.
	batch, mode := s.takeFrames()
	added := s.batch[firstIndex:]
	if mode != compressNothing {
		s.compressor.compressFrames(added, mode, beforeLongWork)
	}
	s.retainFrames(added)
	for index := range s.batch {
		batch.SizeBytes += s.batch[index].sizeBytes
	}
	return batch
}

func (s *Sender) takeFrames() (_ Batch, mode compressionMode) {
	meter, channel, now := s.options.Meter, s.options.Channel, time.Now()
	meter.Lock()
	defer meter.Unlock()
	windowBytes := math.MaxInt / requestWindowFactor
	if s.fragmentBytes = math.MaxInt; channel == linkmeter.Data && !s.options.IsLegacy {
		windowBytes, mode = meter.GetWindowBytes(now), selectCompressionMode(meter.GetEstimate(now))
		s.fragmentBytes = min(max(windowBytes/linkmeter.AcknowledgementsPerWindow, minFragmentBytes), maxFragmentBytes)
	}
	batchBytes := 0
	for _, current := range lanesByPriority {
		queue, limitBytes := &s.queues[current], windowBytes
		if current == requestLane {
			limitBytes *= requestWindowFactor
		}
		for !queue.isEmpty() && meter.GetInFlightBytes(channel) < limitBytes && batchBytes < maxBatchBytes {
			maxBytes := s.fragmentBytes
			if mode != compressNothing && current != requestLane {
				maxBytes = alignFragment(queue.messages[queue.firstIndex], maxBytes)
			}
			next, isLast := queue.takeFragment(maxBytes)
			next.meteredBytes = next.payload.GetSizeBytes()
			if s.queuedBytes -= next.meteredBytes; isLast {
				s.queuedBytes -= QueueEntryOverheadBytes
				next.meteredBytes += minHeaderBytes
			}
			requestsAcknowledgement := meter.RecordSent(channel, next.meteredBytes, now)
			if !s.options.IsLegacy {
				if next.descriptor |= uint32(current) << laneShift; requestsAcknowledgement {
					next.descriptor |= flagAcknowledge
				}
			}
			next.meteredEndOffset = meter.GetSentOffset(channel)
			s.batch, batchBytes = append(s.batch, next), batchBytes+next.meteredBytes
		}
	}
	if s.acknowledgedOffset == s.endOffset {
		s.lastProgressAt = now
	}
	s.isWaitingForWindow = s.queuedBytes > 0
	return Batch{HasMore: s.queuedBytes > 0 && batchBytes >= maxBatchBytes, IsLast: s.isSealed && s.queuedBytes == 0}, mode
}

// retainFrames gives frames their offsets, and keeps them until they are acknowledged.
func (s *Sender) retainFrames(frames []frame) {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	for index := range frames {
		next := &frames[index]
		next.sizeBytes = getHeaderBytes(next.descriptor) + next.payload.GetSizeBytes()
		s.endOffset += uint64(next.sizeBytes)
		next.endOffset = s.endOffset
		if s.unacknowledged = append(s.unacknowledged, *next); s.options.IsLegacy {
			s.unacknowledged[len(s.unacknowledged)-1].payload = Message{} // It is never repeated, and no window bounds it.
		}
	}
}

// WriteBatch writes and flushes the frames of PrepareBatch. After an error, only Resume can continue the session.
func (s *Sender) WriteBatch(output *bufio.Writer) error {
	// No byte of an incomplete TLS record can be acknowledged, so on a slow link a flush ends the record after each fragment.
	recordBytes := math.MaxInt
	if s.isRepeating {
		// The previous connection may have counted as stalled only because its records were too long.
		recordBytes, s.isRepeating = minFragmentBytes, false
	} else if s.fragmentBytes < maxRecordBytes {
		recordBytes = s.fragmentBytes + maxHeaderBytes
	}
	writeBytes := func(content []byte) {
		skippedBytes := min(s.skippedBytes, len(content))
		s.skippedBytes -= skippedBytes
		for piece := range slices.Chunk(content[skippedBytes:], recordBytes) {
			// The last Flush returns the errors.
			if output.Buffered()+len(piece) > recordBytes {
				_ = output.Flush()
			}
			_, _ = output.Write(piece)
		}
	}
	for index := range s.batch {
		next := &s.batch[index]
		writeBytes(next.appendHeader(s.header[:0]))
		writeBytes(next.payload.Head)
		writeBytes(next.payload.Tail)
	}
	clear(s.batch)
	s.batch = s.batch[:0]
	return output.Flush()
}

// Acknowledge takes the Receiver's GetReceivedBytes. It reports whether PrepareBatch may now find more to write.
func (s *Sender) Acknowledge(receivedBytes uint64) (mayWrite bool, _ error) {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	return s.isWaitingForWindow, s.acknowledgeLocked(receivedBytes, true)
}

func (s *Sender) acknowledgeLocked(receivedBytes uint64, isPrompt bool) error {
	if receivedBytes < s.acknowledgedOffset || receivedBytes > s.endOffset {
		return fmt.Errorf("%w: the peer acknowledged %d bytes, expected %d to %d", ErrCorrupt, receivedBytes, s.acknowledgedOffset, s.endOffset)
	}
	// A repeated acknowledgement is progress too: the peer sends it while its own work delays the reading.
	now := time.Now()
	if s.lastProgressAt = now; receivedBytes == s.acknowledgedOffset || s.isClosed {
		return nil
	}
	s.acknowledgedOffset = receivedBytes
	index := slices.IndexFunc(s.unacknowledged, func(sent frame) bool { return sent.endOffset >= receivedBytes })
	last := s.unacknowledged[index]
	missingBytes := last.endOffset - receivedBytes
	if missingBytes == 0 {
		index++
	}
	s.unacknowledged = slices.Delete(s.unacknowledged, 0, index)
	meteredOffset := last.meteredEndOffset - missingBytes*uint64(last.meteredBytes)/uint64(last.sizeBytes)
	// The round trip of a repeated frame includes the time without a connection.
	s.options.Meter.RecordAcknowledgement(s.options.Channel, meteredOffset, isPrompt && meteredOffset > s.resumedMeteredOffset, now)
	return nil
}

// Resume starts a new connection, whose Receiver has receivedBytes. The next batch repeats the later bytes.
func (s *Sender) Resume(receivedBytes uint64) error {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	if err := s.acknowledgeLocked(receivedBytes, false); err != nil {
		return err
	}
	s.batch, s.skippedBytes = slices.Clone(s.unacknowledged), 0
	if s.isRepeating = len(s.batch) > 0; s.isRepeating {
		s.skippedBytes = s.batch[0].sizeBytes - int(s.batch[0].endOffset-receivedBytes)
	}
	s.resumedMeteredOffset = s.options.Meter.GetSentOffset(s.options.Channel)
	return nil
}

// GetStallStart returns the time since which sent bytes have had no acknowledgement, or the zero time if none needs one.
func (s *Sender) GetStallStart() time.Time {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	if s.acknowledgedOffset == s.endOffset {
		return time.Time{}
	}
	return s.lastProgressAt
}

// Seal refuses further messages.
func (s *Sender) Seal() {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	s.isSealed = true
}

// IsClosed reports whether Close was called.
func (s *Sender) IsClosed() bool {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	return s.isClosed
}

// Close ends the session, and loses the messages that the Receiver lacks.
func (s *Sender) Close() {
	s.options.Meter.Lock()
	defer s.options.Meter.Unlock()
	if !s.isClosed {
		s.isSealed, s.isClosed, s.queues, s.queuedBytes = true, true, [laneCount]laneQueue{}, 0
		s.options.Meter.DiscardPending(s.options.Channel)
	}
}
