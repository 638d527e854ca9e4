package audit

import (
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// Location is a byte of a ledger file and the version that it belongs to. A
// header belongs to the chunk's first version and a footer to its last.
type Location struct {
	File    string         `json:"file"`
	Offset  int64          `json:"offset"`
	Version ledger.Version `json:"version"`
}

func (l Location) String() string {
	return fmt.Sprintf("file %q, offset %d, version %d", l.File, l.Offset, l.Version)
}

// CheckError reports the first failed check in ledger order.
type CheckError struct {
	Location
	Err error
}

func (e *CheckError) Error() string {
	return fmt.Sprintf("%s: %v", e.Location, e.Err)
}

func (e *CheckError) Unwrap() error {
	return e.Err
}

func newCheckError(location Location, format string, arguments ...any) error {
	return &CheckError{Location: location, Err: fmt.Errorf(format, arguments...)}
}
