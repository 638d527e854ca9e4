package simulation

import "testing"

func TestRandomLatencies(t *testing.T) {
	checkSeeds(t, max(*seedCount/8, 1), RunSlowSeed)
}
