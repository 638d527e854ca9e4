package standby

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/succession"
)

func TestFirstCopyDeletesOnlyItsOwnFiles(t *testing.T) {
	f := &Follower{files: Directory(t.TempDir()), options: Options{Logger: slog.New(slog.DiscardHandler)}}
	for _, names := range [][]string{{"ledger", "wal", SupersededLedgerName}, {"ledger"}} {
		for _, name := range names {
			require.NoError(t, os.Mkdir(f.files.getPath(name), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(f.files.getPath(name), "file"), nil, 0o600))
		}
		_, err := f.copyBase(t.Context())
		require.NoError(t, err)
		require.NoDirExists(t, f.files.getPath("ledger"))
		keptPaths, err := filepath.Glob(f.files.getPath(keptDirectoryPrefix + "*/*/file"))
		require.NoError(t, err)
		require.Len(t, keptPaths, 3, "the files of the earlier node, and no others, must be kept")
	}
}

func TestVoteOutlastsTheDataDirectory(t *testing.T) {
	acceptor := Acceptor{NodeDirectory: Directory(t.TempDir()), DataDirectory: Directory(t.TempDir()), SuccessorID: "successor"}
	promotion := &Promotion{Statement: "statement", StateID: "state"}
	recordStep := func(step Step, request StepRequest) error {
		request.Protocol = Protocol
		_, err := acceptor.RecordStep(step, &request, "key")
		return err
	}
	require.ErrorIs(t, recordStep(StepCommit, StepRequest{Ballot: 1, Promotion: promotion}), ErrNotHeld)
	require.NoError(t, acceptor.DataDirectory.writeFile(holdFileName, Report{StateID: "state"}))
	require.NoError(t, recordStep(StepCommit, StepRequest{Ballot: 1, Promotion: promotion, Summary: "summary"}))
	decided, err := acceptor.ReadDecision()
	require.NoError(t, err)
	require.Nil(t, decided, "the node converts on its own acceptance")

	acceptor.DataDirectory = Directory(t.TempDir())
	report, err := acceptor.RecordStep(StepPromise, &StepRequest{Protocol: Protocol, Ballot: 2}, "key")
	require.NoError(t, err)
	require.Equal(t, &Report{Vote: succession.Vote{Promised: 2, Accepted: 1, Statement: "statement"}, Promotion: promotion, PublicKey: "key", Summary: "summary"}, report)
	require.ErrorIs(t, recordStep(StepCommit, StepRequest{Ballot: 1, Promotion: promotion, HasMajority: true}), succession.ErrPreempted)

	// A command of release 0.3.0 has no ballot.
	for _, step := range []Step{StepInspect, StepHold, StepPrepare, StepCommit, StepResume} {
		_, err = acceptor.RecordStep(step, &StepRequest{Promotion: promotion}, "key")
		require.Error(t, err, step)
	}
	require.NoError(t, recordStep(StepCommit, StepRequest{Promotion: promotion, HasMajority: true}))
	acceptor.DataDirectory = Directory(t.TempDir())
	decided, err = acceptor.ReadDecision()
	require.NoError(t, err)
	require.Equal(t, promotion, decided)

	acceptor.SuccessorID = "another"
	decided, err = acceptor.ReadDecision()
	require.NoError(t, err)
	require.Nil(t, decided, "the vote of an earlier node in the directory counts")
}
