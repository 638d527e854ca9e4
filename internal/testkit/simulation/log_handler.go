package simulation

import (
	"context"
	"fmt"
	"log/slog"
)

// logHandler turns a replica's log into coverage counters and trace lines.
type logHandler struct{ process *process }

func (logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler             { return h }
func (h logHandler) WithGroup(string) slog.Handler                  { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	if h.process.ended {
		return nil
	}
	subject := []byte(h.process.node.String())
	for attribute := range record.Attrs {
		subject = fmt.Appendf(subject, " %v", attribute)
	}
	h.process.cluster.recordEvent("log: "+record.Message, string(subject))
	return nil
}
