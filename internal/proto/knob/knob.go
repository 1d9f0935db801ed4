// Package knob is for experiments.
package knob

import (
	"os"
	"strconv"
)

// F returns a setting.
func F(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return v
	}
	return otherwise
}
