package why

import (
	"math"
	"slices"
	"time"
)

// quantile interpolates between neighbours, as NumPy's percentile does. It is 0 of nothing.
func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(values))
	place := q * float64(len(sorted)-1)
	below, above := sorted[int(place)], sorted[int(math.Ceil(place))]
	return below + (above-below)*(place-math.Floor(place))
}

// typical returns the middle value, and of two the lower, so that one of a pair can stand out.
func typical(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v / float64(len(values))
	}
	return sum
}

// each returns f of every item.
func each[T, U any](items []T, f func(T) U) []U {
	results := make([]U, len(items))
	for i, item := range items {
		results[i] = f(item)
	}
	return results
}

// those returns the items for which keep is true.
func those[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func mbps(bytesPerSecond float64) float64 { return bytesPerSecond * 8 / 1e6 }
