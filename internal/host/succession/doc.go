// Package succession is the one way in which a job's view changes: by a decree of Paxos among a few relays, the
// view's panel, which keep their part on disk (package panel). It does not look inside a view.
//
// # Guarantee
//
// A view has at most one successor. That holds with one old disk, or with any number of empty ones, and no clock has a
// part in it. It asks one of two things of the caller:
//
//   - A host that has sealed keeps the panels that it required then, and a successor is proposed only with those of some sealed host.
//   - Or only the view's own hosts propose, each with the panels that it requires at the time (Proposer.Follow).
//
// # Map
//
// A Proposer (proposer.go) gets a quorum's promises, asks them again, and has them accept a successor. What makes a
// quorum depends on who has restarted (quorum.go). A Mover (mover.go) lets the hosts change the panel with no quorum of
// it: once all of them require the new one, nobody has learnt of a successor from the old alone, and nobody will.
//
// Both are state machines, which goroutines may not share. The folder model has them for spin.
package succession
