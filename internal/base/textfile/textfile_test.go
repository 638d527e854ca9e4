package textfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNormalizeText(t *testing.T) {
	for input, expected := range map[string]string{
		"":                                  "",
		"a":                                 "a",
		"a\xff\rb\n":                        "a\xff\rb\n",
		"\ufeffa\xff\r\n":                   "a\xff\n",
		"\xff\xfe\x14\x20a\x00\r\x00\n\x00": "—a\n",
		"\xfe\xff\x20\x14\x00a":             "—a",
	} {
		require.Equal(t, []byte(expected), NormalizeText([]byte(input)), "%q", input)
	}
}
