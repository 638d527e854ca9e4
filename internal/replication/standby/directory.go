package standby

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// The files that a standby adds to a data directory. A member has none of them.
const (
	// baseFileName holds a baseFile, and marks the copy of the base snapshot as complete.
	baseFileName = "standby-base.json"
	// copyFileName precedes the copy of the base, and marks the state beside it as the standby's own.
	copyFileName = "standby-copy"
	// unsignedFileName holds unsignedWrites.
	unsignedFileName = "standby-unsigned.json"
	// holdFileName holds the last Report while a promotion keeps the node from following.
	holdFileName = "standby-hold.json"
	// refusalsFileName holds the refusals of the fenced cluster, if the held state includes them.
	refusalsFileName = "standby-refusals"
	// promotionFileName holds the decided Promotion. From then on the node can only become a member of that ledger.
	promotionFileName = "standby-promotion.json"

	// keptDirectoryPrefix starts the name of a directory with the files of an earlier node, which the standby never reads or deletes.
	keptDirectoryPrefix = "kept-"
	// SupersededLedgerName is the ledger directory of a node whose state its successor did not use.
	SupersededLedgerName = "ledger.superseded"
)

// endpointsFileName holds an endpointsFile, beside config.toml.
const endpointsFileName = "standby-endpoints.json"

type baseFile struct {
	Version ledger.Version `json:"base_version"`
}

// Directory is the path of a standby node's data directory, or of the directory of its config.toml.
type Directory string

func (d Directory) readFile(name string, value any) (exists bool, err error) {
	content, err := os.ReadFile(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		_, err = checkedjson.Verify(content)
	}
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w", d.getPath(name), err)
	}
	return true, nil
}

func (d Directory) writeFile(name string, value any) error {
	content, err := checkedjson.Marshal(value)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, d.getPath(name), content)
}

// RemoveFiles follows the completion of a promotion.
func (d Directory) RemoveFiles() error {
	return d.removeEntries(baseFileName, copyFileName, unsignedFileName, TruncationFileName, holdFileName, refusalsFileName, promotionFileName)
}
