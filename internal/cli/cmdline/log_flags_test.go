package cmdline

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestLogFlagsSelectFormatAndLevel(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--log-level warn":                   `^time=\S+ level=WARN msg=second key="a\\nb"\n$`,
		"--log-level WARN --log-format json": `^{"time":"\S+","level":"WARN","msg":"second","key":"a\\nb"}\n$`,
	} {
		command := &cobra.Command{}
		flags := AddLogFlags(command)
		require.NoError(t, command.ParseFlags(strings.Fields(arguments)))
		var output strings.Builder
		logger, err := flags.NewLogger(&output)
		require.NoError(t, err)
		logger.Info("first")
		logger.Warn("second", "key", "a\nb")
		require.Regexp(t, expected, output.String())
	}
	_, err := (&LogFlags{format: "xml"}).NewLogger(nil)
	require.ErrorContains(t, err, "expected text or json")
}
