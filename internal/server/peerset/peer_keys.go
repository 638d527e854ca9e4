package peerset

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// peerKeysFileName is beside config.toml, so that it outlasts the loss of the data directory.
const peerKeysFileName = "peer-keys.json"

type peerKeysFile struct {
	LedgerID string                        `json:"ledger_id"`
	Keys     map[ledger.NodeID]pki.PeerKey `json:"keys"`
}

// RequireMemberKeys makes identity, unless it is nil, admit only the known members. It precedes Start.
func (s *Set) RequireMemberKeys(identity *pki.Identity, getMajorityTime func() time.Time, getChain func() []ledger.Handover) {
	if identity == nil {
		return
	}
	s.getChain = getChain
	path := filepath.Join(s.config.Directory, peerKeysFileName)
	var saved peerKeysFile
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring the recorded TLS keys of the members", "path", path, "error", err)
	}
	if err != nil || saved.LedgerID != s.config.Genesis.LedgerID {
		saved.Keys = nil
	}
	saveKeys := func() {
		s.saveMutex.Lock()
		defer s.saveMutex.Unlock()
		content, err := json.MarshalIndent(peerKeysFile{s.config.Genesis.LedgerID, identity.ListPeerKeys()}, "", "  ")
		if err == nil {
			err = durable.ReplaceFile(vfs.Default, path, content)
		}
		if err != nil {
			s.logger.Warn("cannot record the TLS keys of the members beside config.toml", "error", err)
		}
	}
	identity.RequireMembers(pki.MemberOptions{
		Signer: s.config.Signer, FindMember: s.findMember, GetMajorityTime: getMajorityTime,
		PeerKeys: saved.Keys, OnPeerKeysChanged: func() { s.saves.Go(saveKeys) },
	})
}

// findMember implements pki.MemberOptions.FindMember. A node ID is never reused, so its key never changes.
func (s *Set) findMember(id ledger.NodeID) (_ ledger.Member, address string) {
	members := slices.Clone(s.config.Genesis.Members)
	for _, node := range s.List() {
		members = append(members, node.Member)
	}
	member := ledger.Member{ID: id}
	if index := slices.IndexFunc(members, func(candidate ledger.Member) bool { return candidate.ID == id }); index >= 0 {
		member = members[index]
	}
	return member, s.GetPeers().Addresses[id]
}
