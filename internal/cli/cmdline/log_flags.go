package cmdline

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

// LogFlags select the form of a server's log.
type LogFlags struct {
	format string
	level  slog.Level
}

func AddLogFlags(command *cobra.Command) *LogFlags {
	flags := &LogFlags{}
	command.Flags().StringVar(&flags.format, "log-format", "text", "text (key=value) or json")
	command.Flags().TextVar(&flags.level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	return flags
}

func (f *LogFlags) NewLogger(output io.Writer) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: f.level}
	switch f.format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, NewUsageError("--log-format is %.32q, expected text or json", f.format)
	}
}
