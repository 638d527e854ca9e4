package clientcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/textfile"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

var recordKindNames = map[ledger.RecordKind]string{
	ledger.KindGenesis: "genesis", ledger.KindTransaction: "transaction", ledger.KindSnapshot: "snapshot",
	ledger.KindCheckpoint: "checkpoint", ledger.KindMembership: "membership", ledger.KindUpgrade: "upgrade",
}

func NewReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receipt COMMAND",
		Short: "Get and verify the proof that a transaction is committed",
		Args:  cobra.NoArgs,
		RunE:  cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newReceiptGetCommand(), newReceiptVerifyCommand())
	return command
}

func newReceiptGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get TRANSACTION_ID",
		Short: "Print the receipt of a committed transaction, as JSON",
		Long: `Print the receipt of a committed transaction: its whole record, a Merkle inclusion
proof and a checkpoint that a majority of the nodes signed.`,
		Example: "  ledgerkv receipt get 3.1052 > receipt.json",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := ledger.ParseTransactionID(arguments[0])
		if err != nil {
			return cmdline.UsageError{Err: err}
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			receipt, err := connection.GetReceipt(command.Context(), id)
			if err == nil {
				printer.PrintJSON(receipt)
			}
			return err
		})
	}
	return command
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE --trust FILE",
		Short: "Verify a receipt offline and print what it proves",
		Long: `Verify a receipt with only trust.json, and print its record. "-" reads standard input.

trust.json cannot show which members were removed later. With --checkpoint, a
receipt is refused if its signers precede a membership change in that file, or if
the two prove a fork. The output says whether their histories could be compared.`,
		Example: `  ledgerkv receipt verify receipt.json --trust trust.json
  ledgerkv receipt get 3.1052 | ledgerkv receipt verify - --trust trust.json --json`,
		Args: cobra.ExactArgs(1),
	}
	trustPath := command.Flags().String("trust", "", "the cluster's trust.json `file`")
	keptPath := command.Flags().String("checkpoint", "", "`file` with a kept signed checkpoint; refuses a fork, and the signatures of earlier memberships")
	outputJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := cmdline.ReadTrustFile(*trustPath)
		if err != nil {
			return err
		}
		var kept []byte
		if command.Flags().Changed("checkpoint") {
			if kept, err = cmdline.ReadAuditInput(*keptPath); err != nil {
				return cmdline.NewUsageError("--checkpoint: %w", err)
			}
		}
		content, err := readReceiptFile(arguments[0], command.InOrStdin())
		if err != nil {
			return cmdline.UsageError{Err: err}
		}
		printer := cmdline.NewResultPrinter(command.OutOrStdout(), *outputJSON)
		return printer.FinishOutput(reportProofFailure(printer, verifyReceipt(printer, genesis, content, kept)))
	}
	return command
}

// readReceiptFile reads one byte more than ledger.ParseReceipt accepts, at most.
func readReceiptFile(path string, stdin io.Reader) ([]byte, error) {
	if path == "-" {
		content, err := io.ReadAll(io.LimitReader(stdin, ledger.MaxReceiptBytes+1))
		if len(content) <= ledger.MaxReceiptBytes {
			content = textfile.NormalizeText(content)
		}
		return content, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := readReceiptFile("-", file)
	return content, errors.Join(err, file.Close())
}

// reportProofFailure returns err in a form that is safe to display, since it can quote the proof.
func reportProofFailure(printer *cmdline.ResultPrinter, err error) error {
	if err == nil {
		return nil
	}
	err = errors.New(cmdline.EscapeControlCharacters(err.Error(), ""))
	if printer.JSON {
		return cmdline.PrintAuditFailureJSON(printer, err)
	}
	return err
}

// verifyReceipt prints only what the proof covers. kept may be nil.
func verifyReceipt(printer *cmdline.ResultPrinter, genesis *ledger.Genesis, content, kept []byte) error {
	receipt, err := ledger.ParseReceipt(content)
	if err != nil {
		return err
	}
	record, checkpoint, err := receipt.Verify(genesis)
	var comparison *ledger.KeptComparison
	if err == nil && kept != nil {
		comparison = &ledger.KeptComparison{}
		*comparison, err = receipt.CompareWithKept(genesis, kept)
	}
	if err != nil {
		return err
	}
	signer := genesis.GetGenesisAt(checkpoint.Version)
	kind, isTransaction := recordKindNames[record.Kind], record.Kind == ledger.KindTransaction
	isVoid := isTransaction && len(record.Writes) == 0
	if isVoid {
		kind = "void"
	}
	if printer.JSON {
		result := struct {
			verifiedCheckpoint
			*ledger.KeptComparison
			TransactionID ledger.TransactionID `json:"transaction_id"`
			Kind          string               `json:"kind"`
			Transaction   json.RawMessage      `json:"transaction,omitempty"`
		}{verifiedCheckpoint: newVerifiedCheckpoint(signer, checkpoint), KeptComparison: comparison, TransactionID: record.ID, Kind: kind}
		if isTransaction {
			result.Transaction = audit.AppendTransactionJSON(nil, record)
		}
		printer.PrintJSON(result)
		return nil
	}
	if isVoid {
		fmt.Fprintf(printer, "void: record %s of ledger %s (%s) proves that the request below was not executed, and never will be\n", record.ID, signer.Name, signer.LedgerID)
	} else {
		fmt.Fprintf(printer, "ok: %s %s is committed in ledger %s (%s)\n", kind, record.ID, signer.Name, signer.LedgerID)
	}
	fmt.Fprintf(printer, "signed by a majority through version %d\n", checkpoint.Version)
	if signer != genesis {
		fmt.Fprintf(printer, "ledger %s was restored from that ledger; request the receipt again for the signatures of its members\n", genesis.LedgerID)
	}
	if comparison != nil && comparison.ExtendsKept {
		fmt.Fprintf(printer, "its tree extends the kept checkpoint of version %d\n", comparison.KeptVersion)
	} else if comparison != nil {
		fmt.Fprintf(printer, "not compared with the history of the kept checkpoint of version %d: the two files cannot show or exclude a fork; "+
			"pass both as --checkpoint to \"ledgerkv checkpoint\" or \"ledgerkv audit verify\"\n", comparison.KeptVersion)
	}
	fmt.Fprintf(printer, "time: %s\n", audit.AppendTime(nil, record.Time))
	if record.TimeBound != 0 {
		fmt.Fprintf(printer, "time bound: %s\n", record.TimeBound)
	}
	if isTransaction {
		fmt.Fprintf(printer, "principal: %s\nclient ID: %s\nrequest number: %d\n", cmdline.QuoteOptionalField(record.Principal), cmdline.QuoteOptionalField(record.ClientID), record.RequestNumber)
	}
	for _, write := range record.Writes {
		fmt.Fprintln(printer, cmdline.FormatWrite(write))
	}
	return nil
}
