package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	jsonv2 "github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// A node writes this file beside config.toml, where it outlasts its data directory.
const knownMembershipFileName = "members.json"

type knownMembershipFile struct {
	FormatVersion int                `json:"format_version"`
	Current       *ledger.Membership `json:"current"`
	Previous      *ledger.Membership `json:"previous,omitempty"`
	// Checksum belongs to package checkedjson.
	Checksum string `json:"checksum,omitempty"`
}

// loadMembershipFiles sets KnownMembership and IsRemoved.
func (c *Config) loadMembershipFiles() error {
	if err := c.loadKnownMembership(); err != nil {
		return err
	}
	if err := c.loadRemovedMarker(); err != nil {
		return fmt.Errorf("check whether this node was removed: %w", err)
	}
	return nil
}

func (c *Config) loadKnownMembership() error {
	path := filepath.Join(c.Directory, knownMembershipFileName)
	content, err := ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		// The file may be intact.
		return fmt.Errorf("read the known members: %w", err)
	}
	if err == nil {
		c.HasMembershipChecksum, err = checkedjson.Verify(content)
	}
	if err == nil {
		c.KnownMembership, err = parseKnownMembership(content, c.Genesis)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w; delete the file, and the node learns the members from its data directory and its peers", path, err)
	}
	return nil
}

func parseKnownMembership(content []byte, genesis *ledger.Genesis) (rejoin.KnownMembership, error) {
	var file knownMembershipFile
	// Without a checksum, a damaged name would drop its value.
	if err := jsonv2.Unmarshal(content, &file, jsonv2.RejectUnknownMembers(true)); err != nil {
		return rejoin.KnownMembership{}, err
	}
	switch {
	case file.FormatVersion != formatVersion:
		return rejoin.KnownMembership{}, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, formatVersion)
	case file.Current == nil || file.Current.Version == 0 || file.Previous != nil && file.Previous.Version == 0:
		return rejoin.KnownMembership{}, errors.New("it lacks the current members or a version")
	}
	// The key names tie the file to this ledger.
	err := genesis.ValidateMembership(file.Current)
	if err == nil && file.Previous != nil {
		err = errors.Join(genesis.ValidateMembership(file.Previous), genesis.CheckMembershipChange(file.Previous, file.Current))
	}
	return rejoin.KnownMembership{Current: file.Current, Previous: file.Previous}, err
}

// SaveKnownMembership replaces the known membership that the next Load returns.
func (c *Config) SaveKnownMembership(knownMembership rejoin.KnownMembership) error {
	content, err := checkedjson.Marshal(knownMembershipFile{FormatVersion: formatVersion, Current: knownMembership.Current, Previous: knownMembership.Previous})
	var indented bytes.Buffer
	if err = cmp.Or(err, json.Indent(&indented, content, "", "  ")); err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, filepath.Join(c.Directory, knownMembershipFileName), indented.Bytes())
}

// hasValidMemberIDs requires an initial member to list the initial members, until it
// has their addresses from a membership record. Any node may also list later ones.
func (c *Config) hasValidMemberIDs() bool {
	expected := c.Genesis.GetMemberIDs()
	actual := slices.DeleteFunc(GetMemberIDs(c.Members), func(id ledger.NodeID) bool { return id > slices.Max(expected) })
	return c.NodeID > slices.Max(expected) || c.KnownMembership.Current != nil || slices.Equal(actual, expected)
}

// ResolveAddresses returns node with the addresses of config.toml, if that lists it.
func (c *Config) ResolveAddresses(node ledger.Node) ledger.Node {
	if member, found := c.GetMember(node.ID); found {
		node.PeerAddress, node.ClientAddress = member.PeerAddress, member.ClientAddress
	}
	return node
}

// ListNodes returns the nodes that this one must reach, itself included, in
// ascending order of ID: those of known membership, and those of config.toml that are newer.
func (c *Config) ListNodes(knownMembership rejoin.KnownMembership) (nodes []ledger.Node) {
	for _, node := range knownMembership.GetNodes() {
		nodes = append(nodes, c.ResolveAddresses(node))
	}
	for _, member := range c.Members {
		// The table of a later node was added by hand. It gives addresses, and makes no member.
		if member.ID > max(c.NodeID, slices.Max(c.Genesis.GetMemberIDs())) {
			break
		}
		if knownMembership.Current == nil || member.ID > knownMembership.Current.HighestID {
			nodes = append(nodes, c.ResolveAddresses(ledger.Node{Member: ledger.Member{ID: member.ID}}))
		}
	}
	return nodes
}
