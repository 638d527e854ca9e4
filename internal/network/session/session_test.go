package session

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

const testMessageLimit = 1 << 20

// testSession connects a Sender to a Receiver through a buffer.
type testSession struct {
	sender     *Sender
	receiver   *Receiver
	connection bytes.Buffer
	received   [][]byte
}

func newTestSession(roundTrip time.Duration, isLegacy bool) *testSession {
	meter := &SharedMeter{}
	meter.RecordHandshake(time.Unix(0, 0), time.Unix(0, 0).Add(roundTrip))
	s := &testSession{
		sender:   NewSender(SenderOptions{Meter: meter, Channel: linkmeter.Data, MaxQueuedBytes: 64 << 20, IsLegacy: isLegacy}),
		receiver: NewReceiver(testMessageLimit, 4096),
	}
	s.receiver.SetConnection(&s.connection)
	return s
}

// writeBatches writes what the window allows.
func (s *testSession) writeBatches(t testing.TB) {
	for hasMore := true; hasMore; {
		hasMore = s.sender.PrepareBatch(func() {}).HasMore
		require.NoError(t, s.sender.WriteBatch(bufio.NewWriter(&s.connection)))
	}
}

// readFrames reads to the end of the connection, and returns the error that ended it.
func (s *testSession) readFrames() error {
	for {
		delivery, err := s.receiver.ReadFrame()
		if err != nil {
			return err
		}
		if delivery.Message != nil {
			s.received = append(s.received, delivery.Message)
		}
	}
}

func (s *testSession) acknowledgeReceived(t testing.TB) {
	_, err := s.sender.Acknowledge(s.receiver.GetReceivedBytes())
	require.NoError(t, err)
}

func (s *testSession) deliverAll(t testing.TB) {
	for s.writeBatches(t); s.connection.Len() > 0; s.writeBatches(t) {
		require.NotErrorIs(t, s.readFrames(), ErrCorrupt)
		s.acknowledgeReceived(t)
	}
}

// drawContent returns random bytes, or text that compresses.
func drawContent(random *rand.Rand, sizeBytes int, isText bool) []byte {
	content := make([]byte, sizeBytes)
	for index := range content {
		if content[index] = byte(random.Uint32()); isText {
			content[index] = "custody "[content[index]%8]
		}
	}
	return content
}

func TestMessagesSurviveConnectionsThatEndAtAnyByte(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestSession(time.Duration(seed%2)*10*time.Millisecond, false)
		var expected, actual [cluster.StreamTypeCount][][]byte
		for range 60 {
			for range random.IntN(4) {
				streamType := cluster.DataStream + cluster.StreamType(random.IntN(3))
				message := append([]byte{byte(streamType)}, drawContent(random, random.IntN(1<<random.IntN(19)), random.IntN(2) == 0)...)
				splitIndex := random.IntN(len(message) + 1)
				require.True(t, s.sender.Enqueue(streamType, Message{message[:splitIndex], message[splitIndex:]}))
				expected[streamType] = append(expected[streamType], message)
			}
			s.writeBatches(t)
			isCut := random.IntN(2) == 0
			if isCut {
				s.connection.Truncate(random.IntN(s.connection.Len()+1) >> random.IntN(16))
			}
			require.NotErrorIs(t, s.readFrames(), ErrCorrupt, "seed %d", seed)
			if isCut {
				require.NoError(t, s.sender.Resume(s.receiver.GetReceivedBytes()))
			} else if random.IntN(2) == 0 {
				s.acknowledgeReceived(t)
			}
		}
		s.acknowledgeReceived(t)
		s.deliverAll(t)
		for _, message := range s.received {
			actual[message[0]] = append(actual[message[0]], message)
		}
		for streamType := range expected {
			require.True(t, slices.EqualFunc(expected[streamType], actual[streamType], bytes.Equal), "the messages of seed %d and stream type %d", seed, streamType)
		}
		require.Empty(t, s.sender.unacknowledged)
		require.Zero(t, s.sender.options.Meter.GetEstimate(time.Now()).PendingBytes)
	}
}

func TestRequestOvertakesEntriesThatWaitForTheWindow(t *testing.T) {
	s := newTestSession(0, false)
	require.True(t, s.sender.Enqueue(cluster.BulkStream, Message{Head: []byte("bulk")}))
	require.True(t, s.sender.Enqueue(cluster.DataStream, Message{Head: make([]byte, testMessageLimit)}))
	s.writeBatches(t)
	require.Less(t, s.connection.Len(), testMessageLimit/4, "the bytes in flight")
	require.True(t, s.sender.Enqueue(cluster.RequestStream, Message{Head: []byte("request")}))
	s.writeBatches(t)
	require.NotErrorIs(t, s.readFrames(), ErrCorrupt)
	require.Equal(t, [][]byte{[]byte("request")}, s.received, "the messages before any acknowledgement")
	s.acknowledgeReceived(t)
	s.deliverAll(t)
	require.Len(t, s.received[1], testMessageLimit)
	require.Equal(t, "bulk", string(s.received[2]))
}

func TestOnlyTextOnADistantLinkIsCompressed(t *testing.T) {
	for _, test := range []struct {
		roundTrip            time.Duration
		isText, isCompressed bool
	}{{10 * time.Millisecond, true, true}, {10 * time.Millisecond, false, false}, {100 * time.Microsecond, true, false}} {
		s, message := newTestSession(test.roundTrip, false), drawContent(rand.New(rand.NewPCG(1, 0)), 100_000, test.isText)
		require.True(t, s.sender.Enqueue(cluster.DataStream, Message{Tail: message}))
		s.deliverAll(t)
		require.Equal(t, [][]byte{message}, s.received)
		require.Equal(t, test.isCompressed, s.receiver.GetReceivedBytes() < uint64(len(message)), "%+v", test)
	}
}

func TestRequestsAreNeverCompressed(t *testing.T) {
	s, message := newTestSession(time.Second, false), make([]byte, 100_000)
	require.True(t, s.sender.Enqueue(cluster.RequestStream, Message{Tail: message}))
	s.deliverAll(t)
	require.Greater(t, s.receiver.GetReceivedBytes(), uint64(len(message)))
}

func TestLegacyFrameIsThatOfRelease020(t *testing.T) {
	s, message := newTestSession(time.Second, true), bytes.Repeat([]byte("custody "), 100_000)
	require.True(t, s.sender.Enqueue(cluster.BulkStream, Message{Tail: message}))
	s.writeBatches(t)
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(message)))
	checksum := binary.LittleEndian.AppendUint32(nil, crc32.Checksum(slices.Concat(length, message), castagnoliTable))
	require.True(t, bytes.Equal(slices.Concat(length, checksum, message), s.connection.Bytes()))
}

// sizeRecorder keeps the size of each write, which TLS would make a record.
type sizeRecorder []int

func (r *sizeRecorder) Write(data []byte) (int, error) {
	*r = append(*r, len(data))
	return len(data), nil
}

func TestRepeatedBytesAreWrittenInSmallRecords(t *testing.T) {
	s := newTestSession(0, false)
	require.True(t, s.sender.Enqueue(cluster.DataStream, Message{Head: make([]byte, 40_000)}))
	s.writeBatches(t)
	require.NoError(t, s.sender.Resume(0))
	var sizes sizeRecorder
	s.sender.PrepareBatch(func() {})
	require.NoError(t, s.sender.WriteBatch(bufio.NewWriter(&sizes)))
	require.LessOrEqual(t, slices.Max(sizes), minFragmentBytes, "the largest record")
}

func TestAcknowledgementOfUnsentBytesIsRejected(t *testing.T) {
	s := newTestSession(0, false)
	_, err := s.sender.Acknowledge(1)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, s.sender.Resume(1), ErrCorrupt)
}

func encodeMessage(t testing.TB, message []byte) []byte {
	s := newTestSession(time.Second, false)
	require.True(t, s.sender.Enqueue(cluster.DataStream, Message{Head: message}))
	s.writeBatches(t)
	return s.connection.Bytes()
}

func decodeMessages(encoding []byte) ([][]byte, error) {
	s := newTestSession(0, false)
	s.connection.Write(encoding)
	err := s.readFrames()
	return s.received, err
}

func TestDamagedFrameIsRejected(t *testing.T) {
	for _, message := range [][]byte{[]byte("custody handoff"), bytes.Repeat([]byte("custody "), 200)} {
		encoding := encodeMessage(t, message)
		for bitIndex := range 8 * len(encoding) {
			// The padding satisfies any length within the limit.
			damaged := append(bytes.Clone(encoding), make([]byte, testMessageLimit)...)
			damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
			messages, err := decodeMessages(damaged)
			require.ErrorIs(t, err, ErrCorrupt, "bit %d", bitIndex)
			require.Empty(t, messages, "bit %d", bitIndex)
		}
		for length := range encoding {
			messages, err := decodeMessages(encoding[:length])
			require.True(t, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), "length=%d gave %v", length, err)
			require.Empty(t, messages)
		}
	}
	_, err := decodeMessages(make([]byte, minHeaderBytes))
	require.ErrorIs(t, err, ErrCorrupt, "zeros are not an empty message")
}

func TestFragmentCannotExpandBeyondItsLimit(t *testing.T) {
	for messageBytes, fragmentBytes := range map[uint32]int{1000: 1001, testMessageLimit: maxFragmentBytes + 1} {
		oversized := frame{descriptor: flagCompressed | flagMessageSize, messageBytes: messageBytes}
		oversized.payload.Head = compressFragment(Message{Head: make([]byte, fragmentBytes)}, fragmentBytes)
		_, err := decodeMessages(append(oversized.appendHeader(nil), oversized.payload.Head...))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestReadFrameAllocatesOnce(t *testing.T) {
	const runCount = 100
	s := newTestSession(0, false)
	s.connection.Write(bytes.Repeat(encodeMessage(t, make([]byte, 100)), runCount+1))
	var err error
	allocationCount := testing.AllocsPerRun(runCount, func() { _, err = s.receiver.ReadFrame() })
	require.NoError(t, err)
	require.EqualValues(t, 1, allocationCount)
}

// FuzzReadFrame also reads the input as the payload of a frame with a valid checksum.
func FuzzReadFrame(f *testing.F) {
	f.Add(encodeMessage(f, nil), uint32(0), uint32(0))
	f.Add(encodeMessage(f, bytes.Repeat([]byte("custody "), 200)), uint32(0), uint32(0))
	f.Add(compressFragment(Message{Head: make([]byte, 1000)}, 1000), uint32(flagCompressed|flagMessageSize), uint32(1000))
	f.Fuzz(func(t *testing.T, data []byte, descriptor, messageBytes uint32) {
		wrapped := frame{descriptor: descriptor &^ payloadSizeMask, messageBytes: messageBytes, payload: Message{Head: data}}
		for _, encoding := range [][]byte{data, append(wrapped.appendHeader(nil), data...)} {
			messages, err := decodeMessages(encoding)
			require.Error(t, err)
			for _, message := range messages {
				require.LessOrEqual(t, len(message), testMessageLimit)
			}
		}
	})
}
