package cmdline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzGraphicTextIsTheTextThatNeedsNoEscaping(f *testing.F) {
	for _, text := range []string{"", "held by A", "港🚢", "\uFFFD", "a\u00a0b", "a\tb", "\x7f", "a\xff", "港\xe6", "\u202e"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, EscapeControlCharacters(text, "") == text, isGraphicText(text))
	})
}
