package cli

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

// logFlags select the form of a server's log.
type logFlags struct {
	format string
	level  slog.Level
}

func addLogFlags(command *cobra.Command) *logFlags {
	flags := &logFlags{}
	command.Flags().StringVar(&flags.format, "log-format", "text", "text (key=value) or json")
	command.Flags().TextVar(&flags.level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	return flags
}

func (f *logFlags) newLogger(output io.Writer) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: f.level}
	switch f.format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, newUsageError("--log-format is %.32q, expected text or json", f.format)
	}
}
