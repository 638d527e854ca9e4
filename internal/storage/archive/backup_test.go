package archive

import (
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func FuzzParseBackupPlan(f *testing.F) {
	genesis, _, err := ledger.NewGenesis("test", 1<<10, 10, []ledger.NodeID{1}, 1, rand.Reader)
	require.NoError(f, err)
	for _, name := range []string{"base/1.sst", "../outside"} {
		plan := NewBackupPlan(genesis, "lease")
		plan.Snapshot.Files = []SnapshotFile{{Name: name}}
		content, err := json.Marshal(plan)
		require.NoError(f, err)
		_, err = ParseBackupPlan(content)
		require.Equal(f, fs.ValidPath(name), err == nil, err)
		f.Add(content)
	}
	f.Add([]byte(`{"format_version":1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if plan, err := ParseBackupPlan(content); err == nil {
			require.NoError(t, plan.Genesis.Validate())
			for _, file := range plan.Snapshot.Files {
				require.True(t, fs.ValidPath(file.Name))
			}
		}
	})
}
