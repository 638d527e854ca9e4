package chaos

import (
	"math/rand/v2"
	"time"
)

type weighted[T any] struct {
	weight int
	value  T
}

func drawWeighted[T any](random *rand.Rand, choices []weighted[T]) T {
	totalWeight := 0
	for _, choice := range choices {
		totalWeight += choice.weight
	}
	index := 0
	for remaining := random.IntN(totalWeight); remaining >= choices[index].weight; index++ {
		remaining -= choices[index].weight
	}
	return choices[index].value
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
