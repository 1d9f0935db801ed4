// Package xc switches trials on, by letters in the environment.
package xc

import (
	"os"
	"strings"
)

// On reports whether a trial is on.
func On(letter string) bool { return strings.Contains(os.Getenv("XC"), letter) }

// The trials.
var A, B, C, D, E, F, G, H, L, R, P = On("a"), On("b"), On("c"), On("d"), On("e"), On("f"), On("g"), On("h"), On("l"), On("r"), On("p")
