package codec_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec"
)

func TestRoundTrip(t *testing.T) {
	for _, value := range []uint64{0, 1, 127, 128, 1 << 32, math.MaxUint64} {
		buffer := codec.AppendUvarint([]byte{7}, value)
		buffer = codec.AppendBool(codec.AppendBool(buffer, true), false)
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, "key"), "")
		buffer = append(binary.LittleEndian.AppendUint64(buffer, value), "tail"...)

		decoder := codec.NewDecoder(buffer)
		require.Equal(t, uint8(7), decoder.ReadUint8())
		require.Equal(t, value, decoder.ReadUvarint())
		require.True(t, decoder.ReadBool())
		require.False(t, decoder.ReadBool())
		require.Equal(t, "key", string(decoder.ReadBytes()))
		require.Empty(t, decoder.ReadBytes())
		require.Equal(t, value, decoder.ReadUint64())
		require.Equal(t, "tail", string(decoder.ReadRemainder()))
		require.NoError(t, decoder.Finish())
	}
}

func TestMalformedInputIsRejected(t *testing.T) {
	readUvarint := func(decoder *codec.Decoder) { decoder.ReadUvarint() }
	for _, testCase := range []struct {
		name, input, expected string
		read                  func(*codec.Decoder)
	}{
		{"empty integer", "", "truncated", readUvarint},
		{"truncated integer", "\x80", "truncated", readUvarint},
		{"padded integer", "\x81\x00", "padded", readUvarint},
		{"overflowing integer", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02", "overflowing", readUvarint},
		{"trailing bytes", "\x01\x02", "at byte 1: 1 trailing bytes", readUvarint},
		{"boolean", "\x02", "boolean is 2", func(decoder *codec.Decoder) { decoder.ReadBool() }},
		{"byte string", "\x05abc", "length 5 exceeds", func(decoder *codec.Decoder) { decoder.ReadBytes() }},
		{"count", "\x02abcde", "length 2 exceeds", func(decoder *codec.Decoder) { decoder.ReadCount(3) }},
		{"fixed integer", "1234567", "field of 8 bytes", func(decoder *codec.Decoder) { decoder.ReadUint64() }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			decoder := codec.NewDecoder([]byte(testCase.input))
			testCase.read(&decoder)
			require.ErrorIs(t, decoder.Finish(), codec.ErrMalformed)
			require.ErrorContains(t, decoder.Finish(), testCase.expected)
		})
	}
}

func TestFirstFailureIsKept(t *testing.T) {
	decoder := codec.NewDecoder([]byte{1, 2, 3})
	decoder.Fail("first")
	decoder.Fail("second")
	require.Zero(t, decoder.ReadUvarint())
	require.Zero(t, decoder.GetRemainingBytes())
	require.EqualError(t, decoder.Finish(), "malformed encoding at byte 0: first")
}

func TestAppendToDecodedSliceKeepsInput(t *testing.T) {
	input := []byte("\x01ab")
	decoder := codec.NewDecoder(input)
	require.Equal(t, "ax", string(append(decoder.ReadBytes(), 'x')))
	require.Equal(t, "\x01ab", string(input))
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x80\x01\x03key\x01"))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder := codec.NewDecoder(input)
		encoded := codec.AppendUvarint(nil, decoder.ReadUvarint())
		encoded = codec.AppendBytes(encoded, decoder.ReadBytes())
		encoded = codec.AppendBool(encoded, decoder.ReadBool())
		if decoder.Finish() == nil {
			require.Equal(t, input, encoded)
		}
	})
}
