package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

const (
	importBatchTimeout = 30 * time.Second
	// importLogInterval separates the progress lines of an import whose standard error is not a terminal.
	importLogInterval = 10 * time.Second
)

func NewImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Execute the rows of a CSV or JSON file, exactly once",
		Long: `Execute each row of FILE ("-" is standard input) as one transaction, in order.
Every row is checked before the first is sent. After an interruption of any length,
run the same command again: the rows that were executed are skipped.

A row has the columns key and value, or those that the flags select. A JSON row
may also be a transaction, and the output of "scan --json", "audit replay" and
"audit export" is imported as it is. Refused rows are printed with their line, and
make the exit status 1. It is 3 if only an earlier run knows whether rows were refused.`,
		Example: `  ledgerkv import containers.csv
  ledgerkv import yard.csv --key-column container --key-prefix container/ --row-as-json --dry-run
  ledgerkv import handoffs.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmdline.AddClientFlags(command, importBatchTimeout)
	var options client.ImportOptions
	set, mapping := command.Flags(), &options.Mapping
	set.StringVar(&mapping.KeyColumn, "key-column", "", "`name` of the column or JSON field that holds the key (default key)")
	set.StringVar(&mapping.ValueColumn, "value-column", "", "`name` of the column or JSON field to store; the others are ignored")
	set.BoolVar(&mapping.RowAsJSON, "row-as-json", false, "store the whole row as a JSON object")
	set.StringSliceVar(&mapping.Columns, "columns", nil, "comma-separated column `names` of a CSV file without a header")
	set.Func("separator", "`character` between the cells of a CSV file: , ; | or tab (default: the only one that fits)", func(text string) (err error) {
		mapping.Separator, err = parseSeparator(text)
		return err
	})
	set.IntVar(&mapping.HeaderLine, "header-line", 0, "line `number` of a CSV file's header; the lines above it are skipped (default: the only one that fits)")
	set.StringArrayVar(&mapping.AcceptedKeys, "accept-key", nil, "import the row with this `key`, although it looks like a header or a total; may be repeated")
	set.BoolVar(&mapping.TrimSpace, "trim-space", false, "remove the white space around each cell")
	set.StringVar((*string)(&mapping.Format), "format", "", "csv or json (default: json if the file starts with { or [)")
	set.StringVar(&options.KeyPrefix, "key-prefix", "", "`text` to prepend to every key")
	set.BoolVar(&options.IfAbsent, "if-absent", false, "refuse a row whose key exists")
	set.StringVar(&options.Name, "name", "", "execute rows again that were imported under another name or none")
	set.BoolVar(&options.AfterRestore, "after-restore", false, "in a restored cluster, execute the rows that it has not executed, even if the old cluster did")
	encodingName := set.String("encoding", "utf-8", "encoding of a file without a byte order mark, such as windows-1252")
	dryRun := set.Bool("dry-run", false, "print each row's transaction as JSON, and send nothing")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		// The UTF-8 decoder would replace invalid bytes, which must be reported.
		if encoding, err := htmlindex.Get(*encodingName); err != nil {
			return cmdline.NewUsageError("--encoding is %q, expected a name such as utf-8, utf-16le or windows-1252", *encodingName)
		} else if encoding != unicode.UTF8 {
			mapping.Encoding = encoding
		}
		if err := mapping.Validate(); err != nil {
			return cmdline.UsageError{Err: err}
		}
		if *dryRun && options.AfterRestore {
			return cmdline.NewUsageError("--after-restore has no effect with --dry-run, which sends nothing")
		}
		input, err := cmdline.OpenInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		mapping.OnSkippedLine = func(line int, text string) {
			fmt.Fprintf(command.ErrOrStderr(), "line %d is above the header and is skipped as a title: %.80q\n", line, text)
		}
		if *dryRun {
			printer := cmdline.NewResultPrinter(command.OutOrStdout(), true)
			return printer.FinishOutput(printImportRows(input, options, printer))
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			return runImport(command, connection, input, options, printer)
		})
	}
	return command
}

func parseSeparator(text string) (rune, error) {
	if text == "tab" || text == `\t` {
		return '\t', nil
	}
	if characters := []rune(text); len(characters) == 1 {
		return characters[0], nil
	}
	return 0, errors.New("expected a comma, a semicolon, | or tab")
}

func printImportRows(input io.Reader, options client.ImportOptions, printer *cmdline.ResultPrinter) error {
	for row, err := range client.ReadImportRows(input, options) {
		if err != nil {
			return err
		}
		printer.PrintJSON(row)
	}
	return nil
}

func runImport(command *cobra.Command, connection *client.Client, input io.Reader, options client.ImportOptions, printer *cmdline.ResultPrinter) error {
	progress := newImportProgress(command.ErrOrStderr())
	options.OnProgress = func(result client.ImportResult) {
		// A rerun may no longer know a refusal, so its line must not wait in a buffer.
		printer.Err = errors.Join(printer.Err, printer.Flush())
		progress.printProgress(result)
	}
	options.OnRefusal = func(line int, failure *client.Error) {
		progress.clearLine()
		if printer.JSON {
			printer.PrintJSON(map[string]any{"line": line, "result": cmdline.ConvertFailureToJSON(failure)})
			return
		}
		fmt.Fprintf(printer, "line %d: ", line)
		printFailure(printer, failure)
	}
	options.OnUnknownOutcome = options.OnRefusal
	result, err := connection.Import(command.Context(), input, options)
	progress.clearLine()
	switch {
	case result.ClientID == "":
		return err
	case printer.JSON:
		printer.PrintJSON(result)
	default:
		fmt.Fprintf(printer, "%d rows: %d committed, %d executed by an earlier run, %d refused", result.RowCount, result.CommittedCount, result.SkippedCount, result.RefusedCount)
		if result.UnknownCount > 0 {
			fmt.Fprintf(printer, ", %d with an unknown outcome", result.UnknownCount)
		}
		fmt.Fprintf(printer, " (client ID %s)\n", result.ClientID)
		if result.PrincipalChangeCount > 0 {
			fmt.Fprintf(printer, "%d changes of principals and other system keys in the file were not imported\n", result.PrincipalChangeCount)
		}
	}
	switch {
	case errors.Is(err, client.ErrLedgerRestored):
		return fmt.Errorf("%w: the cluster was restored, and the old cluster may have executed or refused the last %d of the %d rows; add --after-restore to execute those that this one has not",
			client.ErrLedgerRestored, result.RowCount-result.GetFinishedCount(), result.RowCount)
	case err != nil:
		return fmt.Errorf("%w; %d of %d rows are finished, and the same command continues the import", err, result.GetFinishedCount(), result.RowCount)
	case result.RefusedCount > 0:
		return fmt.Errorf("%d of %d rows were refused", result.RefusedCount, result.RowCount)
	case result.UnknownCount > 0:
		return cmdline.DegradedError{Err: fmt.Errorf("no row remains to execute, but the outcomes of %d rows are no longer retained, and their transactions were not found; the output of the earlier run lists those that it refused", result.UnknownCount)}
	case result.SkippedCount == result.RowCount:
		fmt.Fprintln(command.ErrOrStderr(), "These rows were imported before. To execute them again, add --name with a new name.")
	}
	return nil
}

// importProgress redraws one line on a terminal, and otherwise logs a line now and then.
type importProgress struct {
	output     io.Writer
	isTerminal bool
	throttle   rate.Sometimes
}

func newImportProgress(output io.Writer) *importProgress {
	progress := &importProgress{output: output, isTerminal: cmdline.IsCharacterDevice(output)}
	if progress.throttle.Interval = cmdline.ProgressInterval; !progress.isTerminal {
		progress.throttle.Interval = importLogInterval
	}
	progress.throttle.Do(func() {}) // A short import prints no progress.
	return progress
}

func (p *importProgress) printProgress(result client.ImportResult) {
	p.throttle.Do(func() {
		p.clearLine()
		if finishedCount := result.GetFinishedCount(); result.ClientID == "" {
			fmt.Fprintf(p.output, "checked %d rows", result.RowCount)
		} else {
			fmt.Fprintf(p.output, "finished %d of %d rows (%d%%)", finishedCount, result.RowCount, 100*finishedCount/result.RowCount)
		}
		if !p.isTerminal {
			fmt.Fprintln(p.output)
		}
	})
}

func (p *importProgress) clearLine() {
	if p.isTerminal {
		fmt.Fprint(p.output, cmdline.ClearTerminalLine)
	}
}
