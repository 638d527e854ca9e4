package repair

import (
	"encoding/json"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/storage/migrate"
)

const markerFormatVersion = 1

// marker is the content of datadir.DamageFileName.
//
// Release 0.2.0 reads it as the text of an error. No error contains that text, and it does not end like a rejected block,
// so that release never falls back to its own files. It finds migrate.DigestMismatchText exactly if Kind is KindDigestMismatch.
type marker struct {
	FormatVersion int `json:"format_version"`
	Damage
	OldReleaseText string `json:"old_release_text,omitempty"`
}

// EncodeMarker returns the content of the marker file for damage.
func EncodeMarker(damage Damage) ([]byte, error) {
	stored := marker{FormatVersion: markerFormatVersion, Damage: damage}
	if damage.Kind == KindDigestMismatch {
		stored.OldReleaseText = migrate.DigestMismatchText
	} else {
		// A reason may quote a key, which a client chooses.
		stored.Reason = strings.ReplaceAll(damage.Reason, migrate.DigestMismatchText, "computed digest ")
	}
	return checkedjson.Marshal(stored)
}

// DecodeMarker cannot fail, because any marker means damage. It reads one that is corrupt or of another version as release 0.2.0 would.
func DecodeMarker(content string) Damage {
	var stored marker
	hasChecksum, err := checkedjson.Verify([]byte(content))
	if hasChecksum && err == nil && json.Unmarshal([]byte(content), &stored) == nil && stored.FormatVersion == markerFormatVersion &&
		slices.Contains([]DamageKind{KindRejectedBlock, KindDigestMismatch, KindSuspectState, KindUnclassified}, stored.Kind) {
		return stored.Damage
	}
	damage := Damage{Kind: KindUnclassified, Reason: content}
	switch old := migrate.ParseDamageMarker(content); {
	case old.IsDigestMismatch:
		damage.Kind = KindDigestMismatch
	case old.FollowsDigestMismatch:
		damage.Kind = KindSuspectState
	case old.IsRejectedBlock:
		damage.Kind = KindRejectedBlock
	}
	return damage
}
