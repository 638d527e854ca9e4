package cmdline

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// OpenInput opens a file, or standard input if path is "-". Reads fail once
// the command's context ends, so that a signal interrupts a blocked read.
func OpenInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	source := io.NopCloser(command.InOrStdin())
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		source = file
	}
	reader, writer := io.Pipe()
	stopWatching := context.AfterFunc(command.Context(), func() { writer.CloseWithError(context.Cause(command.Context())) })
	go func() {
		defer stopWatching()
		defer source.Close()
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader, nil
}
