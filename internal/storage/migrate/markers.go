package migrate

import (
	"regexp"
	"strings"
)

// Releases up to 0.2.0 store the text of an error in their marker files. The texts below
// are therefore formats of those releases, and do not follow the wording of this one.
const (
	// DigestMismatchText identifies a digest mismatch anywhere in a damage marker.
	DigestMismatchText = "computed digest="
	suspectStateSuffix = "; the state was already suspect"
)

var (
	rejectedBlockPattern = regexp.MustCompile(`(block has a wrong checksum|block \d+/\d+: \w+ checksum mismatch \w+ != \w+|` +
		`block belongs to another offset or table|block contradicts the table's hash tree|read table .*: store is damaged: EOF)$`)
	irregularSnapshotPattern = regexp.MustCompile(`kind \d+ is not valid at version \d+ with snapshot interval`)
)

// DamageMarker is what a release up to 0.2.0 concludes from the content of its damage marker.
type DamageMarker struct {
	IsDigestMismatch bool
	IsRejectedBlock  bool
	// FollowsDigestMismatch is set if this damage has replaced a digest mismatch.
	FollowsDigestMismatch bool
}

// ParseDamageMarker accepts any content, since the existence of the file already means damage.
func ParseDamageMarker(content string) DamageMarker {
	return DamageMarker{
		IsDigestMismatch:      strings.Contains(content, DigestMismatchText),
		IsRejectedBlock:       rejectedBlockPattern.MatchString(content),
		FollowsDigestMismatch: strings.HasSuffix(content, suspectStateSuffix),
	}
}

// IsObsoleteDivergenceMarker reports whether an earlier release wrote content at a committed record that the store now applies.
func IsObsoleteDivergenceMarker(content string) bool {
	return irregularSnapshotPattern.MatchString(content)
}
