package xp

import (
	"os"
	"strconv"
)

func F(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+n), 64); err == nil {
		return v
	}
	return d
}
