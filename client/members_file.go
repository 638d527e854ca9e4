package client

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/internal/base/textfile"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	membersFormatVersion = 1
	maxMembersFileBytes  = 64 << 10
)

// savedMembers is the content of Options.MembersFile.
type savedMembers struct {
	FormatVersion int `json:"format_version"`
	// Endpoints is the sorted Options.Endpoints. An operator who changes those overrides the file.
	Endpoints  []string        `json:"endpoints"`
	LedgerID   string          `json:"ledger_id"`
	Revision   uint64          `json:"revision"`
	Addresses  []string        `json:"addresses"`
	RemovedIDs []ledger.NodeID `json:"removed_ids,omitempty"`
	// CandidateAddresses are the members of a successor, which a client without Addresses tries after Endpoints, until either answers.
	CandidateAddresses []string `json:"candidate_addresses,omitempty"`
	// Succession is the newest succession.Announcement, or empty. With one, Addresses may be empty, as behind a proxy.
	Succession string `json:"succession,omitempty"`
	// PredecessorIDs are the ledgers that the client has left for LedgerID, oldest first.
	PredecessorIDs []string `json:"predecessor_ids,omitempty"`
}

// membersFile keeps the discovered members across restarts. With an empty path it keeps nothing.
type membersFile struct {
	path      string
	endpoints []string
	ledgerID  string
}

func newMembersFile(options *Options) membersFile {
	return membersFile{path: options.MembersFile, endpoints: slices.Sorted(slices.Values(options.Endpoints)), ledgerID: options.LedgerID}
}

// ResolveEndpoints returns the URLs with which a new Client starts: those in MembersFile, if it applies, or else Endpoints.
func (o *Options) ResolveEndpoints() (urls []string) {
	if scheme := o.getDiscoveryScheme(); scheme != "" {
		if saved, isUsable := newMembersFile(o).loadMembers(); isUsable && len(saved.Addresses) > 0 {
			for _, address := range saved.Addresses {
				urls = append(urls, scheme+address)
			}
			return urls
		}
	}
	return o.Endpoints
}

// loadMembers ignores a damaged file, since the configured endpoints may still work.
func (f membersFile) loadMembers() (saved savedMembers, isUsable bool) {
	if f.path == "" {
		return saved, false
	}
	saved, err := readMembers(f.path)
	if err == nil && !slices.Equal(saved.Endpoints, f.endpoints) {
		saved, err = readMembers(f.getDisplacedPath(f.endpoints))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ledgerkv: ignoring the saved members", "path", f.path, "error", err)
	}
	return saved, err == nil && slices.Equal(saved.Endpoints, f.endpoints) && (f.ledgerID == "" || f.ledgerID == saved.LedgerID || slices.Contains(saved.PredecessorIDs, f.ledgerID))
}

// getDisplacedPath returns the file to which a program with other endpoints moves the content that belongs to endpoints.
func (f membersFile) getDisplacedPath(endpoints []string) string {
	return fmt.Sprintf("%s.%.4x", f.path, sha256.Sum256([]byte(strings.Join(endpoints, "\n"))))
}

func readMembers(path string) (saved savedMembers, err error) {
	content, err := textfile.ReadLimited(path, maxMembersFileBytes)
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err == nil {
		err = saved.checkMembers()
	}
	return saved, err
}

func (m *savedMembers) checkMembers() error {
	_, isValid := cluster.ParseAdvertisement(cluster.NewAdvertisement(m.Revision, m.Addresses).FormatHeader())
	switch {
	case m.FormatVersion != membersFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", m.FormatVersion, membersFormatVersion)
	case !isValid && (len(m.Addresses) > 0 || m.Succession == "") || m.LedgerID == "" || strings.Trim(m.LedgerID, "0123456789abcdef") != "":
		return fmt.Errorf("ledger_id is %.64q and addresses are %.64q, expected hexadecimal digits and HOST:PORT", m.LedgerID, m.Addresses)
	}
	return nil
}

func (f membersFile) saveMembers(saved savedMembers) error {
	if f.path == "" {
		return nil
	}
	// Another process with this file may already have followed a successor.
	if stored, isUsable := f.loadMembers(); isUsable && slices.Contains(stored.PredecessorIDs, saved.LedgerID) {
		return nil
	}
	if stored, err := readMembers(f.path); err == nil && !slices.Equal(stored.Endpoints, f.endpoints) {
		if err := writeMembers(f.getDisplacedPath(stored.Endpoints), stored); err != nil {
			return err
		}
	}
	saved.FormatVersion, saved.Endpoints = membersFormatVersion, f.endpoints
	return writeMembers(f.path, saved)
}

func writeMembers(path string, saved savedMembers) error {
	content, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	// Several processes may share the file.
	return replaceFile(path, path+"."+rand.Text(), append(content, '\n'), 0o644)
}
