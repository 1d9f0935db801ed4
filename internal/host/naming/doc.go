// Package naming sees to it that a job's name has one run at a time. Its types are state machines
// that a delegate hands the time and its relays' answers (package panel). None is safe for concurrent use.
//
// # Guarantee
//
// Once a run has been founded, no earlier run of that job commits a step that any of its hosts began afterwards.
//
// That assumes that at most one relay has an old or empty disk. No clock has a part in it: a run is founded, believed
// or given up only on answers that must include one from whoever knows otherwise. quorum.go has every such rule.
//
// # Map
//
// Founders claim the name at the relays, and so find its unfinished runs (founding.go, grants.go, search.go, survey.go, vigil.go).
// They fence those, following each to its latest view, and only then begin (ending.go). A run that has begun
// keeps its record at the relays, and asks them in every step whether it has been fenced (keeper.go, vouch.go).
// Questions may be lost, so all are repeated (asker.go). A cluster file may be old (revision.go).
package naming
