package access

import (
	"os"
	"strconv"
	"strings"
)

var xs = func() map[string]float64 {
	m := map[string]float64{}
	for _, s := range strings.Split(os.Getenv("BX"), ",") {
		k, v, _ := strings.Cut(s, "=")
		m[k], _ = strconv.ParseFloat(v, 64)
	}
	return m
}()

func X(k string) bool { _, ok := xs[k]; return ok }
func F(k string, d float64) float64 {
	if v, ok := xs[k]; ok {
		return v
	}
	return d
}
