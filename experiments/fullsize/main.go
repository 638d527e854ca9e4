// Command fullsize measures a cluster whose state is too large to load through the API. Each
// subcommand acts on the host that runs it, and the hosts share only the directory of init and a start time.
// README.md has the procedure, and journal/decisions/270 the design and the results.
package main

import (
	"context"
	"encoding/json"
	"fmt"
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
	root := &cobra.Command{Use: "fullsize", Short: "Measure a cluster on a state that was built offline", SilenceUsage: true}
	root.AddCommand(newInitCommand(), newBuildCommand(), newServeCommand(), newLoadCommand(), newVerifyCommand(), newCompareCommand(), newHashCommand())
	return root
}

func writeJSONFile(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o600)
}

func readJSONFile[T any](path string) (value T, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(content, &value); err != nil {
		return value, fmt.Errorf("decode %s: %w", path, err)
	}
	return value, nil
}
