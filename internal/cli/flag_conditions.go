package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// flagCondition states that a flag has an effect only for some values of another flag.
// It applies to every command that has both.
type flagCondition struct {
	name, otherName string
	// requirement completes "--NAME applies only".
	requirement string
	isMet       func(otherValue string) bool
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
