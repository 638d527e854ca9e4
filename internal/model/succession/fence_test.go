package succession

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFenceTransitions(t *testing.T) {
	const refused = "refused"
	changes := []FenceChange{
		{SuccessorID: "a", IsFenced: true}, {SuccessorID: "a"}, {SuccessorID: "a", IsStandbyStopped: true},
		{SuccessorID: "a", IsFenced: true, FinalVersion: 4}, {SuccessorID: "a", IsFenced: true, FinalVersion: 5}, {SuccessorID: "a", IsFenced: true, FinalVersion: 7},
	}
	// Each value was written by version 7.
	for value, expectedValues := range map[string][]string{
		"":    {"a", "", "", refused, refused, refused},
		"a":   {"a", "", "", refused, refused, "a 7"},
		"a 5": {"a 5", refused, "", refused, "a 5", "a 5"},
		"b":   {refused, "b", "b", refused, refused, refused},
		"b 5": {refused, "b 5", "b 5", refused, refused, refused},
	} {
		for index, change := range changes {
			actual := refused
			if next, err := DecodeFence([]byte(value), 7).ApplyChange(change); err == nil {
				actual = string(next.Encode())
			}
			require.Equal(t, expectedValues[index], actual, "fence %q, change %+v", value, change)
		}
	}
}
