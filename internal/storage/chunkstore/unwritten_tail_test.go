package chunkstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZerosAtTheEndOfTheOpenChunkAreNoDamage(t *testing.T) {
	f := newFixture(t, 2048, 100, 1)
	original := f.getFile(f.open)
	for name, test := range map[string]struct {
		content  []byte
		isDamage bool
	}{
		"zeros after a record":       {slices.Concat(original, make([]byte, 100)), false},
		"zeros in a record":          {slices.Concat(original[:len(original)-3], make([]byte, 100)), false},
		"only zeros":                 {make([]byte, len(original)), false},
		"inverted byte before zeros": {slices.Concat(original[:len(original)-2], []byte{^original[len(original)-2], 1}, make([]byte, 100)), true},
		"inverted byte":              {slices.Concat(original[:len(original)-1], []byte{^original[len(original)-1]}), true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := f.copyFiles(t)
			writeFile(t, fs, f.open.String(), test.content)
			store := f.openStore(t, fs)
			require.Equal(t, test.isDamage, store.GetRecoveredDamage() != nil, "damage: %v", store.GetRecoveredDamage())
			f.completeAndCompare(t, store)
		})
	}
}
