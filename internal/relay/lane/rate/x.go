package rate

import (
	"os"
	"strings"
)

var xs = os.Getenv("X")

func x(c string) bool { return strings.Contains(xs, c) }
