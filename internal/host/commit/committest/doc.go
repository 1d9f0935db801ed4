// Package committest has what the tests of packages fixed and elastic share: relays in memory (relays.go),
// one that denies its notes (denial.go), and sample values (samples.go).
package committest
