package clientcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

// transactionIDFlag is a flag value of the form term.sequence.
type transactionIDFlag struct{ ledger.TransactionID }

// Set refuses 0.0, which the client would take for an absent flag.
func (f *transactionIDFlag) Set(text string) error {
	err := f.UnmarshalText([]byte(text))
	if err == nil && f.IsZero() {
		return fmt.Errorf("0.0 names no transaction; the first is %s", ledger.GenesisID)
	}
	return err
}

func (f *transactionIDFlag) Type() string { return "ID" }

func (f *transactionIDFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.TransactionID.String()
}

// sessionFlag selects a session read.
type sessionFlag struct{ transactionIDFlag }

func addSessionFlag(command *cobra.Command) *sessionFlag {
	flag := &sessionFlag{}
	command.Flags().Var(flag, "min-transaction-id", "read from any one node that has committed this ID, even without a majority (default: linearizable)")
	return flag
}

// selectConsistency passes the flag's ID to the client and returns the level to read at.
func (f *sessionFlag) selectConsistency(connection *client.Client) client.Consistency {
	if f.IsZero() {
		return client.Linearizable
	}
	connection.AdvanceSessionToken(f.TransactionID)
	return client.Session
}

// writeFlags are the flags of put and delete.
type writeFlags struct {
	*cmdline.ClientFlags
	ifValue                        string
	ifPrefixExists, ifPrefixAbsent []string
	ifTransactionID                transactionIDFlag
	ifExists                       bool
	ifAbsent                       bool
	requestID                      client.RequestID
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{ClientFlags: cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)}
	set := command.Flags()
	set.StringVar(&flags.ifValue, "if-value", "", "only if the key has this value")
	set.Var(&flags.ifTransactionID, "if-transaction-id", "only if this transaction wrote the key last")
	set.BoolVar(&flags.ifExists, "if-exists", false, "only if the key exists")
	set.BoolVar(&flags.ifAbsent, "if-absent", false, "only if the key does not exist")
	set.StringArrayVar(&flags.ifPrefixExists, "if-prefix-exists", nil, "only if some key begins with this `PREFIX`; repeatable")
	set.StringArrayVar(&flags.ifPrefixAbsent, "if-prefix-absent", nil, "only if no key begins with this `PREFIX`; repeatable")
	set.StringVar(&flags.requestID.ClientID, "client-id", "", "with --request-number: a request ID under which the command executes at most once")
	set.Var((*cmdline.DecimalFlag)(&flags.requestID.Number), "request-number", "see --client-id; from 1")
	set.StringVar(&flags.requestID.Session, "session", "", "with --client-id: the session that an error with outcome=unknown printed")
	for _, name := range []string{"if-value", "if-transaction-id", "if-exists"} {
		command.MarkFlagsMutuallyExclusive("if-absent", name)
	}
	command.MarkFlagsRequiredTogether("client-id", "request-number")
	return flags
}

// commitWrite commits one write under the conditions that the flags state.
func (f *writeFlags) commitWrite(command *cobra.Command, write client.Write) error {
	transaction := client.Transaction{Writes: []client.Write{write}, RequestID: f.requestID}
	addCondition := func(enabled bool, condition client.Condition) {
		if enabled {
			transaction.Conditions = append(transaction.Conditions, condition)
		}
	}
	addCondition(command.Flags().Changed("if-value"), client.RequireValue(write.Key, []byte(f.ifValue)))
	addCondition(command.Flags().Changed("if-transaction-id"), client.RequireTransactionID(write.Key, f.ifTransactionID.TransactionID))
	addCondition(f.ifExists, client.RequireExists(write.Key))
	addCondition(f.ifAbsent, client.RequireAbsent(write.Key))
	for _, prefix := range f.ifPrefixExists {
		addCondition(true, client.RequirePrefixExists(prefix))
	}
	for _, prefix := range f.ifPrefixAbsent {
		addCondition(true, client.RequirePrefixAbsent(prefix))
	}
	return f.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
		return printer.PrintCommit(connection.Commit(command.Context(), transaction))
	})
}
