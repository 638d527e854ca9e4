package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/storage/migrate"
)

var allKinds = []DamageKind{KindRejectedBlock, KindDigestMismatch, KindSuspectState, KindUnclassified}

// Whatever the reason says, the kind survives, and release 0.2.0 finds a digest mismatch only for that kind and never a rejected block.
func FuzzMarkerKeepsItsKind(f *testing.F) {
	for _, reason := range []string{"", "block has a wrong checksum", `scan prefix "computed digest=1"`, "\xff\n", `{"format_version":1,"kind":"rejected_block"}`} {
		f.Add(reason)
	}
	f.Fuzz(func(t *testing.T, reason string) {
		require.Contains(t, allKinds, DecodeMarker(reason).Kind)
		for _, kind := range allKinds {
			content, err := EncodeMarker(Damage{Kind: kind, Reason: reason})
			require.NoError(t, err)
			require.Equal(t, kind, DecodeMarker(string(content)).Kind)
			require.Equal(t, migrate.DamageMarker{IsDigestMismatch: kind == KindDigestMismatch}, migrate.ParseDamageMarker(string(content)), "the reading of release 0.2.0")
		}
	})
}

func TestCorruptMarkerPermitsNoFurtherLocalRebuild(t *testing.T) {
	for _, kind := range allKinds {
		reason := "block has a wrong checksum"
		if kind == KindDigestMismatch {
			reason = "computed digest=1"
		}
		content, err := EncodeMarker(Damage{Kind: kind, Reason: reason})
		require.NoError(t, err)
		for bit := range 8 * len(content) {
			corrupt := slices.Clone(content)
			corrupt[bit/8] ^= 1 << (bit % 8)
			actual := DecodeMarker(string(corrupt)).Kind
			require.True(t, actual == kind || actual == KindUnclassified && kind != KindDigestMismatch, "kind=%s bit=%d actual=%s", kind, bit, actual)
		}
	}
}

func TestMarkerOfAnotherVersionOrKindIsUnclassified(t *testing.T) {
	for _, stored := range []marker{
		{FormatVersion: markerFormatVersion + 1, Damage: Damage{Kind: KindRejectedBlock}},
		{FormatVersion: markerFormatVersion, Damage: Damage{Kind: "unknown"}},
	} {
		content, err := checkedjson.Marshal(stored)
		require.NoError(t, err)
		require.Equal(t, KindUnclassified, DecodeMarker(string(content)).Kind)
	}
}
