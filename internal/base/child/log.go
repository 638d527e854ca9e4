// Package child runs server processes that must not outlive their parent.
package child

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"strings"
)

const (
	logTailBytes = 2 << 10
	// logSearchBytes bounds how far from the end a panic message is found.
	logSearchBytes = 1 << 20
)

// StartWithLog is Start for a process whose output is appended to the log at path, from startOffset on.
func StartWithLog(command *exec.Cmd, path string, onExit func(), threadSetups ...func() error) (startOffset int64, err error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }() // Only the child writes to it.
	if startOffset, err = file.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	command.Stdout, command.Stderr = file, file
	return startOffset, Start(command, onExit, threadSetups...)
}

// ReadLogTail returns the last lines that were written to the log at path from
// startOffset on. After a panic it returns the start of the panic message,
// which the goroutine dump would displace. A read error becomes the text.
func ReadLogTail(path string, startOffset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	content, err := io.ReadAll(io.NewSectionReader(file, max(startOffset, info.Size()-logSearchBytes), logSearchBytes))
	if err != nil {
		return err.Error()
	}
	if start := max(bytes.LastIndex(content, []byte("panic: ")), bytes.LastIndex(content, []byte("fatal error: "))); start >= 0 {
		content = content[start:min(len(content), start+logTailBytes)]
	} else if len(content) > logTailBytes {
		content = bytes.TrimSpace(content[len(content)-logTailBytes:])
		content = content[bytes.IndexByte(content, '\n')+1:]
	}
	return strings.TrimSpace(string(content))
}
