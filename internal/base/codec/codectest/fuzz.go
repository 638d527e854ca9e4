// Package codectest holds the property that every binary decoder is fuzzed for.
package codectest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// FuzzDecoder checks that sample and every decoded value survive a round trip,
// and that decode refuses any other input with codec.ErrMalformed.
func FuzzDecoder[Value any](f *testing.F, sample Value, encode func(Value) []byte, decode func([]byte) (Value, error)) {
	requireRoundTrip := func(t testing.TB, expected Value) {
		actual, err := decode(encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireRoundTrip(f, sample)
	f.Add(encode(sample))
	f.Add(append(encode(sample), 0))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, input []byte) {
		if value, err := decode(input); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			requireRoundTrip(t, value)
		}
	})
}
