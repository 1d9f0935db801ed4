package schedule

import (
	"os"
	"strconv"
	"strings"
)

// X is an experiment's setting.
func X(name string, otherwise float64) float64 {
	if v, ok := xs[name]; ok {
		return v
	}
	return otherwise
}

var xs = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("BX"), ",") {
		k, v, _ := strings.Cut(kv, "=")
		m[k], _ = strconv.ParseFloat(v, 64)
	}
	return m
}()
