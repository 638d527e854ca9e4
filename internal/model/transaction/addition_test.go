package transaction

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseInteger(f *testing.F) {
	for _, text := range []string{"", "0", "-0", "+1", "01", "1\n", "1e3", "-9223372036854775808", "9223372036854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, isInteger := ParseInteger([]byte(text))
		expected, isValid := new(big.Int).SetString(text, 10)
		if require.Equal(t, isValid && expected.IsInt64() && expected.String() == text, isInteger); isInteger {
			require.Equal(t, expected.Int64(), actual)
		}
	})
}
