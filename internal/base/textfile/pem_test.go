package textfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testPEMBlock = "-----BEGIN CERTIFICATE-----\nMAMCAQE=\n-----END CERTIFICATE-----\n"

func TestTextBetweenPEMBlocksIsIgnored(t *testing.T) {
	for _, text := range []string{"friendlyName: BACKEND CERTIFICATE", "Issuer: CN = FRONT END CERTIFICATE", "END ENTITY CERTIFICATE", "subject=A--END", "-----END OF ROOTS-----"} {
		actual, err := NormalizePEM([]byte(strings.Repeat(text+"\n"+testPEMBlock, 2) + text))
		require.NoError(t, err, text)
		require.Equal(t, testPEMBlock+testPEMBlock, string(actual))
	}
}

func TestPEMBlockWithTwoDamagedBoundariesIsAnError(t *testing.T) {
	for _, replacement := range [][2]string{{"-----", "\u2014\u2013"}, {"-----", "----"}, {"-----", " ---- "}, {"\n", " "}, {"\n", "\n> "}} {
		_, err := NormalizePEM([]byte(testPEMBlock + strings.ReplaceAll("\n"+testPEMBlock, replacement[0], replacement[1])))
		require.ErrorContains(t, err, "PEM block 2 is damaged", "%q", replacement)
	}
}

// FuzzNormalizePEM checks that no text hides an adjacent block, and that no replaced byte removes its block without an error.
func FuzzNormalizePEM(f *testing.F) {
	for index := range len(testPEMBlock) {
		f.Add(testPEMBlock[index:], uint8(index), "#\n\x00-:"[index%5])
	}
	f.Fuzz(func(t *testing.T, text string, index uint8, value byte) {
		if actual, err := NormalizePEM([]byte(testPEMBlock + text + "\n" + testPEMBlock)); err == nil {
			remainder, hasFirst := strings.CutPrefix(string(actual), testPEMBlock)
			require.True(t, hasFirst && strings.HasSuffix(remainder, testPEMBlock), "%q", actual)
		}
		content := []byte(strings.Repeat(testPEMBlock, 3))
		content[int(index)%len(content)] = value
		if actual, err := NormalizePEM(content); err == nil {
			require.Equal(t, 3, strings.Count(string(actual), "-----BEGIN CERTIFICATE-----\n"), "%q", content)
		}
	})
}
