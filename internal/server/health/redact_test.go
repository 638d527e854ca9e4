package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRedactQuotedText(f *testing.F) {
	f.Add("a\"\\\n\xff")
	f.Fuzz(func(t *testing.T, key string) {
		require.Equal(t, "key [redacted] follows [redacted].", RedactQuotedText(fmt.Sprintf("key %q follows %.4q.", key, key)))
	})
}
