package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/overlay"
)

func TestEveryMutationApplies(t *testing.T) {
	moduleRoot, err := overlay.FindModuleRoot(t.Context())
	require.NoError(t, err)
	names := map[string]bool{}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			require.False(t, names[m.name], "duplicate name")
			names[m.name] = true
			require.NotEmpty(t, m.edits)
			require.NotEmpty(t, m.test)
			require.NotEmpty(t, m.expectedFailure)
			_, err := m.getPatch().RenderFiles(moduleRoot)
			require.NoError(t, err)
		})
	}
}
