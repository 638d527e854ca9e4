package transport

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

const testMessageLimit = 1 << 10

func encodeFrame(message []byte) []byte {
	return append(appendFrameHeader(nil, splitMessage{head: message}), message...)
}

func decodeFrame(frame []byte) ([]byte, error) {
	return readFrame(bufio.NewReader(bytes.NewReader(frame)), testMessageLimit)
}

func TestDamagedFrameIsRejected(t *testing.T) {
	frame := encodeFrame([]byte("custody handoff"))
	for bitIndex := range 8 * len(frame) {
		// The padding satisfies any length within the limit.
		damaged := append(bytes.Clone(frame), make([]byte, testMessageLimit)...)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := decodeFrame(damaged)
		require.ErrorIs(t, err, errCorruptFrame, "bit %d", bitIndex)
	}
	for length := range frame {
		_, err := decodeFrame(frame[:length])
		require.ErrorContains(t, err, io.EOF.Error())
	}
	_, err := decodeFrame(make([]byte, frameHeaderBytes))
	require.ErrorIs(t, err, errCorruptFrame, "zeros are not an empty message")
}

func TestReadFrameAllocatesOnce(t *testing.T) {
	const runCount = 100
	reader := bufio.NewReader(bytes.NewReader(bytes.Repeat(encodeFrame(make([]byte, 100)), runCount+1)))
	var err error
	allocationCount := testing.AllocsPerRun(runCount, func() { _, err = readFrame(reader, testMessageLimit) })
	require.NoError(t, err)
	require.EqualValues(t, 1, allocationCount)
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(nil))
	f.Add(encodeFrame([]byte("custody handoff")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := decodeFrame(data); err == nil {
			require.True(t, bytes.HasPrefix(data, encodeFrame(message)))
		}
	})
}
