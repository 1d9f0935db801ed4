// Package xp holds the switches of an experiment.
package xp

import (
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
