package child

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLogTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "serve.log")
	filler := strings.Repeat("one log record\n", 1000)
	for content, expectedPattern := range map[string]string{
		"skip\nfirst\nlast\n":               `^first\nlast$`,
		filler + "last\n":                   `^(one log record\n)+last$`,
		filler + "panic: cause\n" + filler:  `^panic: cause\n`,
		strings.Repeat("x", 2*logTailBytes): `^x+$`,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		actual := ReadLogTail(path, int64(len("skip\n")))
		require.Regexp(t, expectedPattern, actual)
		require.LessOrEqual(t, len(actual), logTailBytes)
	}
}
