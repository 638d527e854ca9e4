package bench

import (
	"math"
	"math/rand/v2"
)

const (
	zipfExponent = 0.99
	// scramblePrime exceeds maxKeyCount, so multiplying by it permutes the ranks.
	scramblePrime = 2_654_435_761
)

// keyChooser draws a container.
type keyChooser func(random *rand.Rand) keyIndex

func newKeyChooser(class *keyClass, distribution Distribution) keyChooser {
	if distribution == DistributionUniform || class.count <= 2 {
		return class.drawKey
	}
	ranks := newZipfRanks(class.count)
	return func(random *rand.Rand) keyIndex {
		return class.getKeyOfRank(ranks.drawRank(random))
	}
}

// getKeyOfRank returns the key that is drawn most often for rank 0.
func (c *keyClass) getKeyOfRank(rank uint64) keyIndex {
	return c.first + keyIndex((rank+1)*scramblePrime%uint64(c.count))
}

// zipfRanks draws rank r with a probability proportional to (r+1)^-zipfExponent,
// by the approximation of Gray et al. that YCSB uses. rand.Zipf needs an exponent above 1.
type zipfRanks struct {
	rankCount, zeta, zetaOfTwo, eta float64
}

func newZipfRanks(rankCount int) zipfRanks {
	ranks := zipfRanks{rankCount: float64(rankCount), zeta: computeZeta(rankCount), zetaOfTwo: computeZeta(2)}
	ranks.eta = (1 - math.Pow(2/ranks.rankCount, 1-zipfExponent)) / (1 - ranks.zetaOfTwo/ranks.zeta)
	return ranks
}

// computeZeta sums the first terms and integrates the rest.
func computeZeta(termCount int) float64 {
	exactCount := min(termCount, 10_000)
	sum := 0.0
	for term := 1; term <= exactCount; term++ {
		sum += math.Pow(float64(term), -zipfExponent)
	}
	const power = 1 - zipfExponent
	return sum + (math.Pow(float64(termCount)+0.5, power)-math.Pow(float64(exactCount)+0.5, power))/power
}

func (z zipfRanks) drawRank(random *rand.Rand) uint64 {
	switch uniform := random.Float64(); {
	case uniform*z.zeta < 1:
		return 0
	case uniform*z.zeta < z.zetaOfTwo:
		return 1
	default:
		return uint64(min(z.rankCount-1, z.rankCount*math.Pow(z.eta*uniform-z.eta+1, 1/(1-zipfExponent))))
	}
}
