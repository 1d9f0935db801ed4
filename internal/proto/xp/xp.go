// Package xp holds the switches of an experiment.
package xp

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"os"
	"strconv"
	"time"
)

// F reads a switch.
func F(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+n), 64); err == nil {
		return v
	}
	return d
}

// D reads one in milliseconds.
func D(n string, d float64) time.Duration { return time.Duration(F(n, d) * 1e6) }

// B reads one that is on or off.
func B(n string) bool { return F(n, 0) > 0 }

var (
	mu    sync.Mutex
	notes = map[string][]float64{}
	on    = B("NOTES")
)

// Note keeps a figure.
func Note(name string, v float64) {
	if on {
		mu.Lock()
		notes[name] = append(notes[name], v)
		mu.Unlock()
	}
}

// Print prints them.
func Print() {
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		v, sum := slices.Sorted(slices.Values(notes[name])), 0.0
		for _, x := range v {
			sum += x
		}
		fmt.Printf("== %-22s n %6d mean %.2f p50 %.2f p75 %.2f p90 %.2f p99 %.2f\n", name, len(v), sum/float64(len(v)), v[len(v)/2], v[len(v)*3/4], v[len(v)*9/10], v[len(v)*99/100])
	}
}
