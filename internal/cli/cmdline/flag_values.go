package cmdline

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// EmptyValueFlagNames are the flags for which the empty string is a value like any other.
	EmptyValueFlagNames = []string{"if-value", "prefix", "key-prefix", "start-after", "end-before"}
	// singleValueFlagNames state a condition, a selection or an input, so a user who gives two
	// expects both to apply. For a setting, a later value overrides an earlier one.
	singleValueFlagNames = []string{
		"if-value", "if-transaction-id", "min", "max", "client-id", "request-number", "min-transaction-id", "as-of", "before", "after", "from", "to",
		"prefix", "key-prefix", "start-after", "end-before", "partition", "key-column", "value-column", "file", "checkpoint", "save-checkpoint", "child",
		"archive", "ledger-id", "ca-file", "common-name", "pin-cert", "client-ca",
	}
	integerFlagTypes = []string{"int", "int64", "uint", "uint64"}
	// leadingZerosPattern matches the start of what pflag reads as an octal number.
	leadingZerosPattern = regexp.MustCompile(`^([-+]?)0+([0-9])`)
)

// StrictValue refuses the values that pflag, or a command, would drop or read as another value.
type StrictValue struct {
	pflag.Value
	flag     *pflag.Flag
	previous string
}

// MakeFlagsStrict applies StrictValue to every flag of command and of its subcommands.
func MakeFlagsStrict(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // pflag recognizes these as zero values only for its own types.
		}
		flag.Value = &StrictValue{Value: flag.Value, flag: flag}
	})
	for _, subcommand := range command.Commands() {
		MakeFlagsStrict(subcommand)
	}
}

// String hides the zero values that the help text would otherwise show as defaults.
func (v *StrictValue) String() string {
	if !v.flag.Changed {
		return v.flag.DefValue
	}
	return v.Value.String()
}

func (v *StrictValue) Set(text string) error {
	_, isRepeatable := v.Value.(pflag.SliceValue)
	switch {
	case v.flag.Changed && text != v.previous && !isRepeatable && slices.Contains(singleValueFlagNames, v.flag.Name):
		return fmt.Errorf("the flag takes one value, and is already %.64q", v.previous)
	case text == "" && !slices.Contains(EmptyValueFlagNames, v.flag.Name) && !v.OverridesEnvironment():
		// An unset shell variable must not switch a check off.
		return errors.New("the value is empty; give one, or omit the flag")
	case v.Type() == "duration" && strings.HasPrefix(text, "-"):
		return errors.New("expected a duration that is not negative")
	}
	if v.previous = text; slices.Contains(integerFlagTypes, v.Type()) {
		text = leadingZerosPattern.ReplaceAllString(text, "$1$2")
	}
	return v.Value.Set(text)
}

func (v *StrictValue) OverridesEnvironment() bool {
	return v.Type() == "string" && strings.Contains(v.flag.Usage, GetFlagVariable(v.flag.Name))
}

// GetFlagVariable returns the environment variable that a connection flag defaults to.
func GetFlagVariable(name string) string {
	return "LEDGERKV_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

func JoinChoices[T ~string](choices []T) string {
	names := make([]string, len(choices))
	for index, choice := range choices {
		names[index] = string(choice)
	}
	return strings.Join(names, ", ")
}
