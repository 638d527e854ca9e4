package supervisor

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/testconfig"
)

const decisionTablePath = "testdata/repair_decisions.txt"

const decisionTableHeader = `# The decisions of a node after each sequence of store damage, which a restart must not change.
# old:X is a marker that release 0.2.0 wrote for X.
#   compare   the node asks the voters whether they have the same rows
#   sole      as the only voter, it rebuilds from its own files; with other voters it never starts there
#   behind    it stops for a rebuild although all peers are behind its WAL
#   open      the causes for which it falls back to its own files if the peers lag, after the replica has opened
#   closed    the same if the replica has failed to open
`

var updatesDecisionTable = flag.Bool("update-repair-decisions", false, "rewrite "+decisionTablePath)

type namedCause struct {
	name  string
	cause error
}

// readDamagedTable returns the error of a real table of which one byte is inverted. A negative offset counts from the end.
func readDamagedTable(t *testing.T, createTable func(vfs.FS, string) (engine.TableWriter, error), path string, offset int) error {
	fileSystem := vfs.NewMem()
	writer, err := createTable(fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(writer.AddRow([]byte("key"), []byte("value")), writer.Close()))
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	offset = (offset + len(content)) % len(content)
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
	err = engine.VerifyTable(fileSystem, path, func(int) error { return nil })
	require.ErrorIs(t, err, store.ErrDamaged)
	return err
}

func listDamageCauses(t *testing.T) []namedCause {
	block := readDamagedTable(t, engine.CreateTable, "1.sst", 1)
	footer := readDamagedTable(t, engine.CreateTable, "3.sst", -1)
	digest := fmt.Errorf("verify state at 3.50: %w", &store.DigestMismatchError{})
	outvoted := fmt.Errorf("%w: the voters have another state", store.ErrDamaged)
	return []namedCause{
		{"block", block},
		{"sstable", readDamagedTable(t, engine.CreateSSTable, "2.sst", 1)},
		{"footer", footer},
		{"open-footer", fmt.Errorf("open store: %w", footer)},
		{"missing", engine.ClassifyError(&fs.PathError{Op: "open", Path: "4.sst", Err: fs.ErrNotExist})},
		{"manifest", fmt.Errorf("open store: %w: the manifest is invalid", store.ErrDamaged)},
		{"digest", digest},
		{"outvoted", outvoted},
		{"block+outvoted", errors.Join(block, outvoted)},
		{"outvoted+block", errors.Join(outvoted, block)},
		{"digest+block", errors.Join(digest, block)},
	}
}

func describeDecisions(t *testing.T, s *Supervisor, nodeConfig *config.Config, causes []namedCause) string {
	s.Config, s.Peers = nodeConfig, peerset.New(nodeConfig, nil, nil)
	require.False(t, s.canRebuildLocally(), "one of several voters starts with its own files")
	soleConfig := *nodeConfig
	soleConfig.Members = nil
	s.Peers = peerset.New(&soleConfig, nil, nil)
	require.Equal(t, s.Health.NeedsRebuild(), s.Health.CheckStore() != nil)
	description := fmt.Sprintf("rebuild=%t compare=%t sole=%t behind=%t",
		s.Health.NeedsRebuild(), s.Health.HasDigestMismatch(), s.canRebuildLocally(), s.Health.GetState().CanRepairRejectedBlockLocally(time.Now()))
	for _, stage := range []string{"open", "closed"} {
		s.Replicas.HasOpened.Store(stage == "open")
		var names []string
		for _, next := range append([]namedCause{{"due", repair.ErrRebuildDue}, {"lag", &consensus.BehindError{}}}, causes...) {
			if s.canFallBackToLocalRebuild(next.cause) {
				names = append(names, next.name)
			}
		}
		description += fmt.Sprintf(" %s=%v", stage, names)
	}
	return description
}

func TestRepairDecisionsMatchTheTable(t *testing.T) {
	nodeConfig, causes := testconfig.New(t), listDamageCauses(t)
	table := decisionTableHeader
	addRow := func(oldMarker *namedCause, sequence ...namedCause) {
		directory := t.TempDir()
		restartNode := func() *Supervisor {
			s := newUnstartedSupervisor(directory)
			require.NoError(t, s.loadDamageMarker())
			return s
		}
		var names []string
		if oldMarker != nil {
			names = append(names, "old:"+oldMarker.name)
			require.NoError(t, os.WriteFile(restartNode().Disk.GetPath(datadir.DamageFileName), []byte(oldMarker.cause.Error()), 0o600))
		}
		s := restartNode()
		for _, next := range sequence {
			names = append(names, next.name)
			s.recordStoreDamage(next.cause)
		}
		decisions := describeDecisions(t, s, nodeConfig, causes)
		require.Equal(t, decisions, describeDecisions(t, restartNode(), nodeConfig, causes), "a restart after %v", names)
		table += fmt.Sprintf("%v: %s\n", names, decisions)
	}
	addRow(nil)
	addRow(&namedCause{"empty", errors.New("")})
	for _, first := range causes {
		suspect := namedCause{"suspect-" + first.name, fmt.Errorf("%w; the state was already suspect", first.cause)}
		addRow(nil, first)
		addRow(&first)
		addRow(&suspect)
		addRow(&suspect, first)
		for _, second := range causes {
			addRow(nil, first, second)
			addRow(&first, second)
			// Only a digest mismatch is ever replaced, so only it starts longer sequences.
			addRow(nil, namedCause{"digest", &store.DigestMismatchError{}}, first, second)
		}
	}
	if *updatesDecisionTable {
		require.NoError(t, os.WriteFile(decisionTablePath, []byte(table), 0o600))
	}
	expected, err := os.ReadFile(decisionTablePath)
	require.NoError(t, err)
	require.Equal(t, strings.Split(string(expected), "\n"), strings.Split(table, "\n"), "the decisions differ from %s", decisionTablePath)
}
