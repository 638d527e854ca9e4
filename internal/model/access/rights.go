// Package access decides who may do what. A principal's record is an ordinary
// write to a system key; each node mirrors the committed records in a Table.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// Rights is a set of rights. No right implies another.
type Rights uint8

// The rights. docs/operations/security.md lists the endpoints that each one opens.
const (
	Read Rights = 1 << iota
	Write
	Audit
	Admin
	// Create allows a put of a key without a value, as Write does too. A record can have it from cluster version 3 on.
	Create

	// AllRights allows everything, and is valid at every cluster version.
	AllRights = Read | Write | Audit | Admin
	// AnyRight is the requirement that every grant meets.
	AnyRight = AllRights | Create
)

var rightNames = []string{"read", "write", "audit", "admin", "create"}

// ParseRights returns the set with the given names.
func ParseRights(names []string) (Rights, error) {
	var rights Rights
	for _, name := range names {
		index := slices.Index(rightNames, name)
		if index < 0 {
			return 0, fmt.Errorf("right is %.40q, expected one of %v", name, rightNames)
		}
		rights |= 1 << index
	}
	return rights, nil
}

// GetNames returns the names of the rights in the set.
func (r Rights) GetNames() []string {
	names := []string{}
	for index, name := range rightNames {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// String lists the rights as alternatives, which is how a requirement reads.
func (r Rights) String() string {
	return strings.Join(r.GetNames(), " or ")
}

// MarshalJSON writes an array of names.
func (r Rights) MarshalJSON() ([]byte, error) {
	return json.Marshal(r.GetNames())
}

// UnmarshalJSON reads an array of names.
func (r *Rights) UnmarshalJSON(data []byte) (err error) {
	var names []string
	if err := json.Unmarshal(data, &names); err != nil {
		return fmt.Errorf("rights are %.40q, expected an array with some of %q", data, rightNames)
	}
	*r, err = ParseRights(names)
	return err
}

// Grant gives rights on the keys that begin with Prefix.
type Grant struct {
	Prefix string `json:"prefix"`
	Rights Rights `json:"rights"`
}

// UnmarshalJSON requires the prefix, so that an omission cannot grant every key.
func (g *Grant) UnmarshalJSON(data []byte) error {
	var fields struct {
		Prefix *string `json:"prefix"`
		Rights Rights  `json:"rights"`
	}
	if err := json.Unmarshal(data, &fields, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if fields.Prefix == nil {
		return errors.New(`prefix is missing; "" selects every key`)
	}
	*g = Grant{Prefix: *fields.Prefix, Rights: fields.Rights}
	return nil
}
