package clientcmd

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

// maxProofRounds bounds the attempts to get all proofs between two checkpoints of the cluster.
const maxProofRounds = 20

// verifiedCheckpoint starts the JSON result of a successful check of a proof.
type verifiedCheckpoint struct {
	OK                bool           `json:"ok"`
	Name              string         `json:"name"`
	LedgerID          string         `json:"ledger_id"`
	CheckpointVersion ledger.Version `json:"checkpoint_version"`
	CheckpointRoot    string         `json:"checkpoint_root"`
}

func newVerifiedCheckpoint(genesis *ledger.Genesis, checkpoint ledger.Checkpoint) verifiedCheckpoint {
	return verifiedCheckpoint{OK: true, Name: genesis.Name, LedgerID: genesis.LedgerID, CheckpointVersion: checkpoint.Version, CheckpointRoot: checkpoint.Root.String()}
}

// checkpointCheck is one run of "ledgerkv checkpoint".
type checkpointCheck struct {
	genesis *ledger.Genesis
	// kept holds the contents of the kept checkpoints, and keptVersions their verified tree sizes.
	kept         [][]byte
	keptVersions []ledger.Version
	savePath     string
}

func NewCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint --trust FILE",
		Short: "Verify a running cluster's newest checkpoint, and that it extends a kept one",
		Long: `Verify the signatures of a running cluster's newest checkpoint. With --checkpoint,
also verify that the ledger still starts with every record that the kept
checkpoint covers. A truncated or rewritten ledger exits with status 1.
The files are those of "audit verify".`,
		Example: `  ledgerkv checkpoint --trust trust.json --save-checkpoint kept.note
  ledgerkv checkpoint --trust trust.json --checkpoint january.note --save-checkpoint february.note
  ledgerkv checkpoint --trust trust.json --checkpoint kept.note --checkpoint receipt.json`,
		Args: cobra.NoArgs,
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	var check checkpointCheck
	trustPath := command.Flags().String("trust", "", "the cluster's trust.json `file`")
	keptPaths := command.Flags().StringArray("checkpoint", nil, cmdline.KeptCheckpointUsage)
	command.Flags().StringVar(&check.savePath, "save-checkpoint", "", "write the newest signed checkpoint to this `file` after success")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if check.genesis, err = cmdline.ReadTrustFile(*trustPath); err != nil {
			return err
		}
		for _, path := range cmdline.ListKeptPaths(*keptPaths, check.savePath) {
			if err := check.readKeptCheckpoint(path); err != nil {
				return cmdline.NewUsageError("kept checkpoint %q: %s", path, cmdline.EscapeControlCharacters(err.Error(), ""))
			}
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			proofs, err := check.requestProofs(command.Context(), connection)
			if err != nil {
				return err
			}
			return reportProofFailure(printer, check.verifyProofs(proofs, printer))
		})
	}
	return command
}

func (c *checkpointCheck) readKeptCheckpoint(path string) error {
	content, err := cmdline.ReadAuditInput(path)
	if err != nil {
		return err
	}
	checkpoint, err := ledger.OpenKeptCheckpoint(c.genesis, content)
	c.kept, c.keptVersions = append(c.kept, content), append(c.keptVersions, checkpoint.Version)
	return err
}

// requestProofs returns one proof for each kept checkpoint, or one without hashes. All
// have the same note, because proofs to different trees do not relate the kept checkpoints.
func (c *checkpointCheck) requestProofs(ctx context.Context, connection *client.Client) ([]*ledger.ConsistencyProof, error) {
	versions := c.keptVersions
	if len(versions) == 0 {
		versions = []ledger.Version{0}
	}
	proofs := make([]*ledger.ConsistencyProof, len(versions))
	for range maxProofRounds {
		var group errgroup.Group
		for index, version := range versions {
			group.Go(func() (err error) {
				proofs[index], err = connection.GetConsistencyProof(ctx, version)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(proofs, func(proof *ledger.ConsistencyProof) bool { return proof.Note != proofs[0].Note }) {
			return proofs, nil
		}
	}
	return nil, fmt.Errorf("the kept checkpoints were not compared: in %d attempts, the cluster's proofs did not end at one checkpoint", maxProofRounds)
}

func (c *checkpointCheck) verifyProofs(proofs []*ledger.ConsistencyProof, printer *cmdline.ResultPrinter) error {
	proof := proofs[0]
	checkpoint, err := proof.Open(c.genesis)
	for index := 0; err == nil && index < len(c.kept); index++ {
		_, err = proofs[index].Verify(c.genesis, c.kept[index])
	}
	if err != nil {
		return err
	}
	if c.savePath != "" {
		if err := cmdline.SaveCheckpoint(c.savePath, ledger.EncodeKeptCheckpoint([]byte(proof.Note), proof.Chain)); err != nil {
			return fmt.Errorf("--save-checkpoint: %w", err)
		}
	}
	if printer.JSON {
		printer.PrintJSON(struct {
			verifiedCheckpoint
			KeptVersion ledger.Version `json:"kept_version,omitempty"`
		}{newVerifiedCheckpoint(c.genesis, checkpoint), slices.Max(append(c.keptVersions, 0))})
		return nil
	}
	fmt.Fprintf(printer, "ok: signed by a majority through version %d, root %s\n", checkpoint.Version, checkpoint.Root)
	for _, version := range c.keptVersions {
		fmt.Fprintf(printer, "it extends the kept checkpoint of version %d\n", version)
	}
	if len(c.kept) == 0 {
		fmt.Fprintln(printer, "it was compared with no kept checkpoint")
	}
	return nil
}
