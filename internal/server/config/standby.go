package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/strictjson"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/ledger"
)

// StandbyFileName takes the place of trust.json in the directory of a standby, or of one of its nodes. The promotion writes trust.json.
const StandbyFileName = "standby.json"

// Standby is the content of StandbyFileName.
type Standby struct {
	FormatVersion int `json:"format_version"`
	// Endpoints are the client URLs of the followed cluster. Token is empty in an insecure cluster, and outside a node's directory.
	Endpoints []string `json:"endpoints"`
	Token     string   `json:"token,omitempty"`
	// BaseVersion names the archived snapshot from which the nodes start, or is 0.
	BaseVersion ledger.Version `json:"base_version"`
	// PublicKey is the succession key as of SettingsVersion, at which the cluster had registered this standby.
	PublicKey       succession.PublicKey `json:"succession_key"`
	SettingsVersion ledger.Version       `json:"settings_version"`
	// Followed is the trust.json of the cluster.
	Followed *ledger.Genesis `json:"followed"`
	// Successor has the ID and the keys of the ledger that a promotion starts. It has no parent yet.
	Successor *ledger.Genesis `json:"successor"`
}

// Encode returns the content of the file.
func (s Standby) Encode() []byte {
	s.FormatVersion = formatVersion
	content, _ := json.MarshalIndent(s, "", "  ") // It holds only strings and integers.
	return append(content, '\n')
}

// LoadStandby reads StandbyFileName in directory. It fails with fs.ErrNotExist if there is none.
func LoadStandby(directory string) (*Standby, error) {
	path := filepath.Join(directory, StandbyFileName)
	content, err := readLimitedText(path, ledger.MaxTrustFileBytes)
	if err != nil {
		return nil, err
	}
	standby := new(Standby)
	switch err = strictjson.Unmarshal(content, standby); {
	case err != nil:
	case standby.FormatVersion != formatVersion:
		err = fmt.Errorf("format_version is %d, expected %d", standby.FormatVersion, formatVersion)
	case standby.Followed == nil || standby.Successor == nil || len(standby.Endpoints) == 0:
		err = errors.New("expected the fields endpoints, followed and successor")
	default:
		err = errors.Join(standby.Followed.Validate(), standby.Successor.Validate(), standby.PublicKey.Validate())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return standby, nil
}

// loadLedgerFiles sets Genesis, and Standby if the node has no trust.json yet.
func (c *Config) loadLedgerFiles() (err error) {
	if c.Genesis, err = LoadGenesis(c.Directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch standby, standbyErr := LoadStandby(c.Directory); {
	case errors.Is(standbyErr, fs.ErrNotExist):
		return err
	case standbyErr != nil:
		return standbyErr
	default:
		c.Standby, c.Genesis = standby, standby.Successor
		return nil
	}
}

// ReplaceStandbyFile turns the directory of a standby, or of one of its nodes, into that of the ledger of genesis.
func ReplaceStandbyFile(directory string, genesis *ledger.Genesis) error {
	trust, err := json.MarshalIndent(genesis, "", "  ")
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, GetTrustPath(directory), append(trust, '\n'))
	}
	if err == nil {
		err = os.RemoveAll(filepath.Join(directory, StandbyFileName))
	}
	return errors.Join(err, durable.SyncDirectory(vfs.Default, directory))
}
