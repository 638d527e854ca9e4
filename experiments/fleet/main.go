// Command fleet measures many clusters on separate hosts. Each subcommand acts on the host
// that runs it, and the hosts share only the directory of create and a start time.
// docs/operations/fleet.md has the procedure, and journal/decisions/134 the results.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "fleet", Short: "Measure many clusters on separate hosts", SilenceUsage: true}
	root.AddCommand(newCreateCommand(), newServeCommand(), newLoadCommand(), newAuditCommand(), newReportCommand())
	return root
}

func writeJSONLines[T any](output io.Writer, values []T) error {
	for _, value := range values {
		if err := json.NewEncoder(output).Encode(value); err != nil {
			return err
		}
	}
	return nil
}

func readJSONLines[T any](paths ...string) ([]T, error) {
	var values []T
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if len(content) == 0 {
			return nil, fmt.Errorf("%s is empty, so the command that wrote it failed", path)
		}
		for line := range bytes.Lines(content) {
			var value T
			if err := json.Unmarshal(line, &value); err != nil {
				return nil, fmt.Errorf("decode %s: %w", path, err)
			}
			values = append(values, value)
		}
	}
	return values, nil
}
