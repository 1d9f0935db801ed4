// Package naming sees to it that a job's name has one run at a time. Its types are state machines
// that a delegate hands the time and its relays' answers (package panel). None is safe for concurrent use.
//
// # Guarantee
//
// Once a run has been founded, no earlier run of that job commits a step that began afterwards.
//
// That assumes that the founders hear some relay which has the earlier run's latest panel, that at most one
// relay loses its fence, and that an old disk is not that run's only voter. No clock has a part in it.
//
// # Map
//
// Founders claim the name at their own sites' relays, and so find its unfinished runs (founding.go, search.go, survey.go, vigil.go).
// They fence those, following each to its latest view, and only then begin (ending.go). A run that has begun
// keeps its record at the relays, and asks them in every step whether it has been fenced (keeper.go, vouch.go).
// Questions may be lost, so all are repeated (asker.go).
package naming
