package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// ReadLimited returns the bytes of a file of at most maxBytes, unchanged. It
// reads at most one byte more, so path may also be a pipe or a device.
func ReadLimited(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	}
	return content, nil
}
