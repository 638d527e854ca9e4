// Package checkedjson protects the JSON files that a node writes for itself. Most
// inverted bits leave such a file valid, with another value.
//
// The last member of the object is "checksum": the CRC-32 of the compact text before
// it. Earlier releases ignore that member, and their files, which lack it, are accepted.
package checkedjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
)

// ErrChecksum reports a file that has changed since it was written.
var ErrChecksum = errors.New("the file is damaged: its checksum does not match")

var checksumPattern = regexp.MustCompile(`,"checksum":"([0-9a-f]{8})"}$`)

func formatChecksum(members []byte) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(members))
}

// Marshal returns one line for value, which must encode as an object with a member.
func Marshal(value any) ([]byte, error) {
	content, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	members := bytes.TrimSuffix(content, []byte("}"))
	return fmt.Appendf(members, `,"checksum":%q}`+"\n", formatChecksum(members)), nil
}

// Verify fails unless content is JSON whose checksum, if it has one, matches. White space does not count.
func Verify(content []byte) (hasChecksum bool, err error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, content); err != nil {
		return false, err
	}
	match := checksumPattern.FindSubmatch(compact.Bytes())
	if match != nil && string(match[1]) != formatChecksum(compact.Bytes()[:compact.Len()-len(match[0])]) {
		return true, ErrChecksum
	}
	return match != nil, nil
}

// Unmarshal is json.Unmarshal after Verify.
func Unmarshal(content []byte, value any) error {
	if _, err := Verify(content); err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}
