package cmdline

import (
	"io"
	"os"
	"sync/atomic"
)

// CheckedOutput is standard output. It keeps its first error, so that no command succeeds with a partial result.
type CheckedOutput struct {
	io.Writer
	firstErr atomic.Pointer[error]
}

func (o *CheckedOutput) Write(content []byte) (int, error) {
	count, err := o.Writer.Write(content)
	if err != nil {
		o.firstErr.CompareAndSwap(nil, &err)
	}
	return count, err
}

func (o *CheckedOutput) GetError() error {
	if err := o.firstErr.Load(); err != nil {
		return *err
	}
	return nil
}

// findOutputFile returns the file behind writer and its mode, or nil.
func findOutputFile(writer io.Writer) (*os.File, os.FileMode) {
	if output, isChecked := writer.(*CheckedOutput); isChecked {
		writer = output.Writer
	}
	if file, isFile := writer.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			return file, info.Mode()
		}
	}
	return nil, 0
}

func IsCharacterDevice(writer io.Writer) bool {
	_, mode := findOutputFile(writer)
	return mode&os.ModeCharDevice != 0
}

// SyncOutput makes what was written to a regular file durable.
func SyncOutput(writer io.Writer) error {
	if file, mode := findOutputFile(writer); file != nil && mode.IsRegular() {
		return file.Sync()
	}
	return nil
}
