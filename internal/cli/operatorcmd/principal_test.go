package operatorcmd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrantFlagRefusesAnEmptyOrWildcardPrefix(t *testing.T) {
	var grants grantsFlag
	require.ErrorContains(t, grants.Set("read,write:"), `for every key, write "read,write"`)
	require.ErrorContains(t, grants.Set("read:container/*"), "no wildcards")
	require.NoError(t, grants.Set("audit"))
	require.NoError(t, grants.Set("read:a:b"))
	require.Equal(t, "audit read:a:b", grants.String())
}
