package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// hostNamePattern requires a letter in the last label, which excludes malformed IPv4 addresses.
var hostNamePattern = regexp.MustCompile(`^(\w[\w-]*\.)*(\d[\d_-]*)?[A-Za-z][\w-]*\.?$`)

// Member is a node of the cluster, with the HOST:PORT addresses at which
// other nodes and clients reach it.
type Member struct {
	ID            ledger.NodeID
	PeerAddress   string
	ClientAddress string
	// Site is the label for the member's own config.toml, when that is written. No other node's file has it.
	Site string
}

// ParseMember parses "ID,PEER_ADDR,CLIENT_ADDR[,SITE]". ValidateMembers checks the addresses and the site.
func ParseMember(text string) (Member, error) {
	fields := strings.Split(text, ",")
	if len(fields) == 3 {
		fields = append(fields, "")
	}
	if len(fields) != 4 {
		return Member{}, fmt.Errorf("%.200q is not of the form ID,PEER_ADDR,CLIENT_ADDR[,SITE], such as 1,10.0.0.1:7500,10.0.0.1:7400", text)
	}
	id, err := ledger.ParseNodeID(strings.TrimSpace(fields[0]))
	if err != nil {
		return Member{}, err
	}
	return Member{ID: id, PeerAddress: strings.TrimSpace(fields[1]), ClientAddress: strings.TrimSpace(fields[2]), Site: strings.TrimSpace(fields[3])}, nil
}

func GetMemberIDs(members []Member) []ledger.NodeID {
	ids := make([]ledger.NodeID, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}

func SortMembers(members []Member) {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
}

// memberError is an invalid field of one member.
type memberError struct {
	id    ledger.NodeID
	field string
	cause error
}

func (e *memberError) Error() string {
	return fmt.Sprintf("%s of member %d %v", e.field, e.id, e.cause)
}

// IsHostName reports whether text has the form of a DNS name.
func IsHostName(text string) bool {
	return hostNamePattern.MatchString(text)
}

// ValidateMembers checks that IDs and addresses are well-formed and distinct.
func ValidateMembers(members ...Member) error {
	// Returning a nil *memberError directly would yield a non-nil error.
	if err := validateMembers(members); err != nil {
		return err
	}
	return nil
}

func validateMembers(members []Member) *memberError {
	ids := make(map[ledger.NodeID]bool)
	addressOwners := make(map[string]string)
	for _, member := range members {
		if ids[member.ID] {
			return &memberError{member.ID, "ID", fmt.Errorf("appears twice in %v", GetMemberIDs(members))}
		}
		ids[member.ID] = true
		if err := cluster.ValidateSite(member.Site); err != nil {
			return &memberError{member.ID, "site", fmt.Errorf("is refused: %w", err)}
		}
		for _, field := range []struct{ name, address string }{{"peer_address", member.PeerAddress}, {"client_address", member.ClientAddress}} {
			normalized, err := normalizeAddress(field.address)
			if err != nil {
				return &memberError{member.ID, field.name, fmt.Errorf("is %.300q, %w", field.address, err)}
			}
			if owner, exists := addressOwners[normalized]; exists {
				return &memberError{member.ID, field.name, fmt.Errorf("is %q, which is also the %s", field.address, owner)}
			}
			addressOwners[normalized] = fmt.Sprintf("%s of member %d", field.name, member.ID)
		}
	}
	return nil
}

// normalizeAddress returns the same string for all spellings of one address.
// It resolves no name: the hosts need not exist yet.
func normalizeAddress(address string) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || strings.Contains(address, "/") {
		return "", errors.New("expected HOST:PORT, such as 10.0.0.1:7400, db1.example:7400 or [fd00::1]:7400")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", errors.New("expected a port from 1 to 65535")
	}
	ip, err := netip.ParseAddr(host)
	switch {
	case host == "" || ip.IsUnspecified():
		return "", errors.New("expected a host that others can dial; to listen on every interface, use serve --peer-listen or --client-listen")
	case (err != nil || ip.Zone() != "") && !IsHostName(host):
		return "", errors.New("expected an IP address or a host name before the port")
	}
	return cluster.NormalizeAddress(address), nil
}
