//go:build process

package main

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

// Each variant changes one package and none of its exported signatures, so
// compiling that package suffices.
func TestEveryVariantAppliesAndCompiles(t *testing.T) {
	moduleRoot, err := overlay.FindModuleRoot(t.Context())
	require.NoError(t, err)
	for _, candidate := range variants {
		t.Run(candidate.name, func(t *testing.T) {
			t.Parallel()
			patch, err := combineVariants([]string{candidate.name})
			require.NoError(t, err)
			output, err := patch.RunGo(t.Context(), moduleRoot, "build", "./"+path.Dir(patch.Replacements[0].Path))
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestCombineVariants(t *testing.T) {
	patch, err := combineVariants([]string{"lock-per-entry", "batch-50", "net-http", "encoding-json"})
	require.NoError(t, err)
	require.Len(t, patch.AddedFiles, 3)

	_, err = combineVariants([]string{"batch-1", "batch-50"})
	require.ErrorContains(t, err, "variants batch-1 and batch-50 both change")
	_, err = combineVariants([]string{"lock"})
	require.ErrorContains(t, err, `variant "lock" is unknown`)
}
