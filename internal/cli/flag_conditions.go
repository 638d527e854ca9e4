package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// flagCondition states that a flag has an effect only for some values of another flag.
// It applies to every command that has both.
type flagCondition struct {
	name, otherName string
	// requirement completes "--NAME applies only".
	requirement string
	isMet       func(otherValue string) bool
}

func isNonZero(value string) bool {
	return value != "" && value != "0" && value != "false" && value != "[]"
}

var flagConditions = []flagCondition{
	{"read-terminals", "read-rate", "with --read-rate", isNonZero},
	{"holds", "hold-rule", "with --hold-rule", isNonZero},
	{"neighbour-turns", "neighbour", "with a --neighbour", isNonZero},
	{"neighbour-idle", "neighbour", "with a --neighbour", isNonZero},
	{"pipeline", "workload", "with --workload handoff-stream", func(value string) bool { return value == string(bench.WorkloadHandoffStream) }},
	{"event-keys", "workload", "with a handoff --workload", func(value string) bool { return strings.HasPrefix(value, string(bench.WorkloadHandoff)) }},
	{"fault-interval", "fault", "with a --fault", func(value string) bool { return value != string(bench.FaultNone) }},
	{"fault-interval", "fault-share", "with a --fault-share above 0", isNonZero},
}

// checkFlagConditions refuses a given flag that would have no effect.
func checkFlagConditions(flags *pflag.FlagSet, arguments []string) error {
	for _, condition := range flagConditions {
		if other := flags.Lookup(condition.otherName); other != nil && flags.Changed(condition.name) && !condition.isMet(other.Value.String()) {
			return fmt.Errorf("--%s applies only %s", condition.name, condition.requirement)
		}
	}
	locations := slices.Clone(arguments)
	for _, name := range []string{"archive", "history"} {
		if flags.Changed(name) {
			locations = append(locations, flags.Lookup(name).Value.String())
		}
	}
	if flags.Changed("s3-credentials") && !slices.ContainsFunc(locations, objectstore.IsURL) {
		return errors.New("--s3-credentials applies only with a location of the form s3://BUCKET/PREFIX")
	}
	return nil
}
