package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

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
	// kept is the content of --checkpoint, and keptVersion its verified tree size, or 0.
	kept        []byte
	keptVersion ledger.Version
	savePath    string
}

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint --trust FILE",
		Short: "Verify a running cluster's newest checkpoint, and that it extends a kept one",
		Long: `Verify the signatures of a running cluster's newest checkpoint. With --checkpoint,
also verify that the ledger still starts with every record that the kept
checkpoint covers. A truncated or rewritten ledger exits with status 1.
The files are those of "audit verify".`,
		Example: `  ledgerkv checkpoint --trust trust.json --save-checkpoint kept.note
  ledgerkv checkpoint --trust trust.json --checkpoint january.note --save-checkpoint february.note`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, defaultRequestTimeout)
	var check checkpointCheck
	trustPath := command.Flags().String("trust", "", "the cluster's trust.json `file`")
	keptPath := command.Flags().String("checkpoint", "", "`file` with a kept signed checkpoint that the ledger must extend (default: an existing --save-checkpoint)")
	command.Flags().StringVar(&check.savePath, "save-checkpoint", "", "write the newest signed checkpoint to this `file` after success")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if check.genesis, err = readTrustFile(*trustPath); err != nil {
			return err
		}
		if path := selectKeptPath(*keptPath, check.savePath); path != "" || command.Flags().Changed("checkpoint") {
			if err := check.readKeptCheckpoint(path); err != nil {
				return newUsageError("kept checkpoint %q: %s", path, escapeControlCharacters(err.Error(), ""))
			}
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			proof, err := connection.GetConsistencyProof(command.Context(), check.keptVersion)
			if err != nil {
				return err
			}
			return printer.reportProofFailure(check.verifyProof(proof, printer))
		})
	}
	return command
}

func (c *checkpointCheck) readKeptCheckpoint(path string) (err error) {
	if c.kept, err = readAuditInput(path); err != nil {
		return err
	}
	checkpoint, err := ledger.OpenKeptCheckpoint(c.genesis, c.kept)
	c.keptVersion = checkpoint.Version
	return err
}

func (c *checkpointCheck) verifyProof(proof *ledger.ConsistencyProof, printer *resultPrinter) error {
	checkpoint, err := proof.Open(c.genesis)
	if err == nil && c.kept != nil {
		_, err = proof.Verify(c.genesis, c.kept)
	}
	if err != nil {
		return err
	}
	if c.savePath != "" {
		if err := saveCheckpoint(c.savePath, ledger.EncodeKeptCheckpoint([]byte(proof.Note), proof.Chain)); err != nil {
			return fmt.Errorf("--save-checkpoint: %w", err)
		}
	}
	if printer.json {
		printer.printJSON(struct {
			verifiedCheckpoint
			KeptVersion ledger.Version `json:"kept_version,omitempty"`
		}{newVerifiedCheckpoint(c.genesis, checkpoint), c.keptVersion})
		return nil
	}
	fmt.Fprintf(printer, "ok: signed by a majority through version %d, root %s\n", checkpoint.Version, checkpoint.Root)
	if c.kept != nil {
		fmt.Fprintf(printer, "it extends the kept checkpoint of version %d\n", c.keptVersion)
	}
	return nil
}
